"""Under 0.3.0 (OLD_RELEASE, or built from 6b02c690) FB became META, and its old ticker went to a new listing, as the manual says to do it.
After the upgrade, the first of those files is loaded again. It is `saved`, with exit 0, and merges the new FB into META: 1,000 FB become 1,000 META for good,
with no flag. Right: `duplicate` or a refusal, and the holdings as they were.
Cause: Renamings.change knows a repeat only by a name's former owners, which version 4 does not record for a handing over from before it (:141, no migration).
The control loads all the files under this release."""
from oprig import CONTROL, Cluster, SF, run
from twins import buy, figures, now, release, saved, stock, upgrade, write


def case():
    with Cluster(launcher=SF if CONTROL else release("6b02c690", "OLD_RELEASE")) as c:
        c.up()
        saved(c, "instruments", stock("FB", "100"))
        saved(c, "accounts", dict(account="A", cash="200000"))
        buy(c, ["A"], "FB", 500, "100")
        first = write(c, "first.csv", "instrument,new_symbol\nFB,META\n")
        c.must("load", "symbol-changes", first)
        saved(c, "instruments", stock("FBNEW", "93"))
        saved(
            c, "symbol-changes", dict(instrument="FBNEW", new_symbol="FB", **(dict(effective=now()) if CONTROL else {}))
        )
        buy(c, ["A"], "FB", -1000, "93")
        upgrade(c)
        right = figures(c, "A")
        assert right["holds"] == {"META": "500", "FB": "-1000"}, right
        result = c.cli("load", "symbol-changes", first)
        got = figures(c, "A")
        return got["holds"] != right["holds"], "before %s; the load gave %r; after %s" % (right, result, got)


run(case)
