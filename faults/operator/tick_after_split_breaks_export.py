"""`export --positions` and `--cash` reconcile with no breaks, however marks move. After a split of 3 for 2, both are exported. One price is then loaded, and nothing else.
`reconcile` of the two files exits with 1 and a cash break of a fraction of a cent, for every holder, also as of the export's own time. Right: no breaks.
Cause: Payout.coversRounding keeps the mark's rounding in cash until the first tick, which takes it out again with no dated posting. The export has 8 decimals, so
Comparison.roundsTo compares to 8. The control loads no price."""
from oprig import CONTROL, Cluster, run
from twins import buy, now, numbered, saved, write


def case():
    with Cluster() as c:
        c.up().book()
        saved(c, "marks", dict(instrument="ELM", price="100", time=now()))
        buy(c, ["A"], "ELM", 1000, "100")
        saved(c, "splits", numbered(instrument="ELM", new_shares=3, old_shares=2, effective=now()))
        cut = now()
        files = [write(c, name, c.must("export", "--" + name) + "\n") for name in ("positions", "cash")]
        if not CONTROL:
            saved(c, "marks", dict(instrument="ELM", price="66.70", time=now()))
        results = [c.cli("reconcile", files[0], "--cash", files[1], *more) for more in ((), ("--as-of", cut))]
        return any(code for code, _ in results), "reconcile exits with %s: %s" % (
            [code for code, _ in results],
            results[1][1].splitlines()[1],
        )


run(case)
