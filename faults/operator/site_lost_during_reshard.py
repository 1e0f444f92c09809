"""With two sites running, every account should be served. Site c is lost just after `reshard`, before the new shard has begun.
The accounts that moved wait for it. --control lets the new shard begin first."""
from oprig import CONTROL, Cluster, run, shard, until


def case():
    with Cluster() as c:
        names = ["A%d" % i for i in range(8)]
        c.up().book(names)
        c.reshard(2)
        if CONTROL:
            c.up()
            c.kill("c1", "c2")
        else:
            c.up(shard(1))
            c.kill("c1")
            c.start("a2", "b2")
        served = until(lambda: all(c.call("a1", "/v1/accounts/" + a, timeout=3)[0] == 200 for a in names), 20)
        return not served, "every account is served" if served else "the moved accounts can't be read: %s" % (
            c.call("a2", "/readyz"),
        )


run(case)
