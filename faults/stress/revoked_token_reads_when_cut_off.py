"""A revoked token goes on reading accounts at a node that is cut off.

Site c is cut off by closing the relays that carry its links. The token is revoked at a1. Thirty seconds later, c1 still answers its read with ?stale=ok.
Right: 401 or 503, once the node has been out of touch for long. Cause: Revocations lets a read pass if no shard answers, with no limit on time.
--control leaves the links up."""
import socket
import threading
import time
from rig import BASE, CONTROL, Cluster, NODES, run

open_sockets, cut = [], []


def relay(port, target):
    server = socket.create_server(("127.0.0.1", port), backlog=200)

    def pump(a, b):
        try:
            while data := a.recv(65536):
                b.sendall(data)
        except OSError:
            pass
        a.close()
        b.close()

    def serve():
        while True:
            a, _ = server.accept()
            try:
                b = None if cut else socket.create_connection(("127.0.0.1", target))
            except OSError:
                b = None
            if not b:
                a.close()
                continue
            open_sockets.extend((a, b))
            for pair in ((a, b), (b, a)):
                threading.Thread(target=pump, args=pair, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()


def main():
    routes = ""
    for i, (site, node) in enumerate((("a", "c1"), ("b", "c1"), ("c", "a1"), ("c", "b1"))):
        port = BASE + 20 + 2 * i
        relay(port, BASE + 4 * NODES.index(node))
        relay(port + 1, BASE + 4 * NODES.index(node) + 1)
        routes += '[[routes]]\nfrom = "%s"\nto = "%s"\npeer = "127.0.0.1:%d"\nclient = "127.0.0.1:%d"\n' % (
            site,
            node,
            port,
            port + 1,
        )
    with Cluster(topology=routes) as c:
        c.book()
        token = c.issue("viewer", "read")
        assert c.call("/v1/accounts/A", n="c1", token=token)[0] == 200
        if not CONTROL:
            cut.append(True)
            for s in open_sockets:
                try:
                    s.shutdown(socket.SHUT_RDWR)
                except OSError:
                    pass
            time.sleep(1)
        code, reply = c.call("/v1/tokens/viewer", method="DELETE", timeout=20)
        print("revoke:", code, reply)
        assert c.call("/v1/accounts/A", token=token)[0] == 401
        time.sleep(1 if CONTROL else 30)
        code, reply = c.call("/v1/accounts/A?stale=ok", n="c1", token=token)
        print("c1:", code, str(reply)[:120])
        return ["the revoked token read A at c1"] if code == 200 else []


run(main)
