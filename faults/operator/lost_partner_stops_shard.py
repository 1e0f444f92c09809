"""With two sites running, a shard should take fills. a1 and b1 pair while site c is dark. b1 is then lost, and site c returns.
The shard waits for b1 or an operator, as b1 may only be cut off. --control lets site c return first."""
from oprig import CONTROL, Cluster, fills, run, until


def saves(c, n, seconds, number=iter(range(1000, 10**6))):
    return until(lambda: c.call(n, "/v1/fills", fills(next(number), 1), timeout=4)[0] == 200, seconds)


def paired(c):
    assert until(lambda: all(c.metrics(n).get("paired") for n in ("a1", "b1")), 30), "no pair formed"


def case():
    with Cluster() as c:
        c.up().book()
        c.kill("c1")
        paired(c)
        if CONTROL:
            c.up()
        c.kill("b1")
        if not CONTROL:
            c.start("c1")
        saved = saves(c, "a1", 20)
        return not saved, "a fill was saved" if saved else "no fill was saved for 20 s: %s" % (c.call("a1", "/readyz"),)


run(case)
