"""With two sites running, a shard should take fills. Site c goes dark, and b1 crashes and restarts before the survivors have paired.
The shard waits for site c or an operator, as nothing proves that b1's disk is not an old copy. --control lets them pair first."""
from oprig import CONTROL, Cluster, fills, run, until


def saves(c, n, seconds, number=iter(range(1000, 10**6))):
    return until(lambda: c.call(n, "/v1/fills", fills(next(number), 1), timeout=4)[0] == 200, seconds)


def paired(c):
    assert until(lambda: all(c.metrics(n).get("paired") for n in ("a1", "b1")), 30), "no pair formed"


def case():
    with Cluster() as c:
        c.up().book()
        c.kill("c1")
        assert saves(c, "a1", 8)
        if CONTROL:
            paired(c)
        c.kill("b1")
        c.start("b1")
        saved = saves(c, "a1", 20)
        return not saved, "a fill was saved" if saved else "no fill was saved for 20 s: %s" % (c.call("a1", "/readyz"),)


run(case)
