"""a1's heap is too small, so it steps aside. Then the leader's site goes dark. The operator does as `status` and the runbook say: stops a1 with SIGTERM,
and starts it with a larger heap. "A survivor that is stopped with SIGTERM holds nobody up, paired or not", but the shard now waits for the dark site or `attest`.
The control gives a1 a large heap from the start."""
import time
from oprig import CONTROL, Cluster, fills, run, until


def case():
    with Cluster() as c:
        c.java = "" if CONTROL else "-Xmx200m -Xms64m"
        c.start("a1")
        c.java = ""
        c.up()
        c.book()
        for first in range(0, 150_000, 5000):
            c.post("accounts", [dict(account="X%d-%s" % (first + i, "y" * 30), cash="1") for i in range(5000)], "b1")
            if "stepped aside" in str(c.call("a1", "/readyz")):
                break
        else:
            assert CONTROL, "a1's heap did not fill"
        c.post("accounts", [dict(account="Y%d-%s" % (i, "y" * 30), cash="1") for i in range(20_000)], "b1")
        c.post("fills", fills(1, 10), "b1")
        time.sleep(4)
        dark = until(lambda: next((n for n in ("b1", "c1") if c.metrics(n).get("leader")), CONTROL and "b1"), 10)
        other = "c1" if dark == "b1" else "b1"
        c.kill(dark)
        time.sleep(13)
        c.stop("a1")
        c.start("a1")
        served = until(lambda: c.call(other, "/v1/fills", fills(11, 1))[0] == 200, 30)
        return not served, "the shard takes fills" if served else c.must("status")


run(case)
