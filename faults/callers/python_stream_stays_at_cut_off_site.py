"""The Python client's stream and reads do not leave a site that is cut off from the other two, although the client can reach those.
The stream reports no account that enters shortfall, and reads give the old figure. Both are marked stale. That ends only by accident,
when the node stops trusting an issued API token after 20 s. With admin.token on the node's host it goes on.

Promise (docs/python-client.md): "It fails over between sites by itself." "After a failure the stream resumes at another site, with
nothing missed or repeated." docs/promises.md, Heals: "With two sites up and verified, a shard serves."

Cause: Stream._follow_at leaves a node only on an error or on silence, and Sites.call only on an error. A cut-off node goes on sending
heartbeats, and answers reads that have a token. The stream does not move even after a submit has marked that site as down.
With --control the home node is killed in place of the cut.
"""
import sys

sys.dont_write_bytecode = True
import threading
import time
from rig import CONTROL, Cluster, fill, run, until
from shortfall import Changed, Client, Listed


def case():
    with Cluster(cuttable="c") as c, Client(
        c.urls("cab"), c.issue("desk", ["read", "fills"], sources=["venue"])
    ) as client:
        c.stock()
        c.open_accounts(["LARCH"], cash="1000")
        client.read("LARCH")
        events = []
        stream = client.stream()
        threading.Thread(target=lambda: [events.append((e, time.time())) for e in stream], daemon=True).start()
        until(lambda: any(isinstance(e, Listed) for e, _ in events), 20, "the list")
        c.stop("c1") if CONTROL else c.cut()
        time.sleep(1)
        c.post("fills", [fill(1, "LARCH", 1000)])
        saved = time.time()
        time.sleep(10)
        answer = client.read("LARCH")
        client.submit("fills", [fill(2, "LARCH", 1)])
        time.sleep(20)
        waited = min([round(at - saved, 1) for e, at in events if isinstance(e, Changed)], default=float("inf"))
        return waited > 10, (
            f"LARCH went short by 24000.00 at sites a and b; a read 10 s later gave shortfall {answer.shortfall}, stale {answer.stale};"
            f" the stream told of it after {waited} s"
        )


run(case)
