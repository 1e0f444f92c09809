"""The Python client can never send a call whose body takes over a second to upload. It gives up on every site after one second, again and
again, and raises Unavailable. Sending the same rows again, as the manual says to, fails in the same way.

Promise (docs/python-client.md): "It waits half a second for a read or a short list of inputs, and longer for larger calls."
"Unavailable: No site answered within timeout_s ... send the same rows again."

Cause: Sites.request caps urllib3's connect timeout at CONNECT_S, one second, and urllib3 applies that one to sending the whole body.
Here 100,000 fills (14 MB) go over links of 32 Mbit/s, and the cluster is well. With --control a plain HTTP caller sends them over the same link.
"""
import sys

sys.dont_write_bytecode = True
import http
import json
import time
from rig import CONTROL, Cluster, fill, run
from shortfall import Client, Unavailable


def case():
    with Cluster() as c:
        c.stock()
        c.open_accounts(["LARCH"])
        links = [c.proxy(node) for node in c.nodes]
        for link in links:
            link.up_rate = 4_000_000
        rows = [fill(n, "LARCH") for n in range(100_000)]
        began = time.time()
        if CONTROL:
            plain = http.client.HTTPConnection(links[0].url[7:], timeout=30)
            plain.request("POST", "/v1/fills", json.dumps(rows), {"Authorization": "Bearer " + c.token})
            assert plain.getresponse().status == 200
        else:
            with Client([link.url for link in links], c.token) as client:
                try:
                    client.submit("fills", rows)
                except Unavailable as failure:
                    booked = c.get("accounts/LARCH")["requirement"]
                    return (
                        True,
                        f"after {time.time() - began:.0f} s the requirement is {booked}, and the call raised: {str(failure)[:160]}",
                    )
        return False, f"saved in {time.time() - began:.1f} s"


run(case)
