"""A proxy holds back a request that sets a rate of 30%. Its caller gives up, and sets 50%, which is acknowledged. Then the first request arrives, and undoes it.
Right: the rate stays 50%. The control closes the first connection."""
import json
import re
import socket
import time
from rig import CONTROL, Cluster, run


def main():
    with Cluster() as c:
        c.book()
        body = json.dumps([dict(instrument="ELM", long_rate="0.3")]).encode()
        with socket.create_connection(("127.0.0.1", c.port("a1")), timeout=10) as held:
            request = (
                b"POST /v1/instruments HTTP/1.1\r\nHost: a1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
                % (c.token.encode(), len(body), body)
            )
            time.sleep(6)
            c.post("instruments", dict(instrument="ELM", long_rate="0.5"))
            if not CONTROL:
                held.sendall(request)
                print(held.recv(200))
        code, terms = c.call("/v1/instruments")
        assert code == 200, terms
        return [] if re.search(r'"long_rate": "0.50*"', json.dumps(terms)) else ["the rate of 50% was undone"]


run(main)
