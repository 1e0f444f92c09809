"""A read is never silently stale.
A proxy holds a reply up for a second. It arrives with no mark, and with the age that it had at the node. Right: stale.
Cause: no node can know how long its reply will take. The control holds nothing up."""
import http.client
import json
import time
from clientrig import BASE, CONTROL, Cluster, Feed, Proxy, fill, run, until


def case():
    with Cluster() as c:
        c.stock(feed="main")
        c.post("accounts", [dict(account="A", cash="1000", complete=True)])
        c.post("fills", [fill(1, "A")])
        for node in c.nodes:
            Feed(c, node, dict(ELM="100"))
        until(lambda: not c.get("accounts/A")["stale"], 20, "the answer is not fresh")
        proxy = Proxy(BASE + 39, c.port("a1"))
        proxy.held = not CONTROL and "replies"
        link = http.client.HTTPConnection("127.0.0.1", BASE + 39, timeout=10)
        began = time.time()
        link.request("GET", "/v1/accounts/A", None, {"Authorization": "Bearer " + c.token})
        time.sleep(0 if CONTROL else 1)
        proxy.held = False
        answer = json.loads(link.getresponse().read())
        took = time.time() - began
        return took > 0.9 and not answer["stale"], "after %.2f s: %s" % (took, answer)


run(case)
