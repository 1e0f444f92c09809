"""B5, S4, J10. A call of 9,000 numbered fills is acknowledged at a1. One of its numbers is then sent to a1 again, with an account in the other shard. The long call went through
the gateway's new `bulk` client, so the client of the short one does not know the run and does not settle it first: the number is saved in both shards.
48adecb2 always answered `conflict`. Right: `conflict` each time. The control's first call has 8,000 rows."""
from oprig import CONTROL, Cluster, fills, run, tally

ROWS = 8000 if CONTROL else 9000


def case():
    with Cluster(shards=2) as c:
        names = ["A%d" % i for i in range(8)]
        c.up().book(names, cash="1000000000")
        one, two = (next(a for a in names if c.answer(a)["shard"] == s) for s in (1, 2))
        outcomes = []
        for k in range(40):
            repeat = fills(k * 100000 + ROWS - 1, 1, two)
            assert tally(c.post("fills", fills(k * 100000, ROWS, one))) == {"saved": ROWS}
            outcomes.append(c.post("fills", repeat)["results"][0]["status"])
        return (
            "saved" in outcomes,
            "%d of 40 repeats were saved a second time; that account holds %d, with the flags %s"
            % (outcomes.count("saved"), c.held(two), sorted(set(c.answer(two)["flags"]))),
        )


run(case)
