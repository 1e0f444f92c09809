"""A shard is recovered from a backup from before a 2 for 1 split. Step 4 of the runbook says to "load the
latest instruments and corporate actions again", and firm-wide-inputs.md says "instruments first". The latest file has the new strike, which the split then halves again: a short
put is struck at 25 for 50, and a shortfall is hidden, with no flag. Right: the figures from before the loss, or a flag.
Cause: Adjustments.inPresentShares can't know terms from after a split that the shard lacks, and a late split doubts no option whose terms changed since its time.
The control loads the split first."""
from oprig import CONTROL, Cluster, run, today
from twins import buy, figures, now, saved, silently_differs, write


def case():
    with Cluster() as c:
        head = "instrument,kind,underlying,strike,expiry,price,feed\n"
        terms = lambda price, strike, put: write(
            c,
            "instruments.csv",
            head + "ELM,stock,,,,%s,manual\nELM-P1,put,ELM,%s,%s,%s,manual\n" % (price, strike, today(30), put),
        )
        c.up()
        c.must("load", "instruments", terms(100, 100, 4))
        saved(c, "accounts", dict(account="A", cash="150000"))
        saved(
            c,
            "marks",
            dict(instrument="ELM", price="100", time=now()),
            dict(instrument="ELM-P1", price="4", time=now()),
        )
        buy(c, ["A"], "ELM-P1", -100, "4")
        c.must("backup", "c1", c.top + "/backup")
        files = dict(
            splits=write(
                c, "splits.csv", "source,sequence,instrument,new_shares,old_shares,effective\nca,1,ELM,2,1,%s\n" % now()
            ),
            instruments=terms(50, 50, 2),
        )
        for kind, path in files.items():
            c.must("load", kind, path)
        right = figures(c, "A")
        c.recover_from("c1", c.top + "/backup")
        for kind in ("splits", "instruments") if CONTROL else ("instruments", "splits"):
            c.must("load", kind, files[kind])
        got = figures(c, "A")
        return silently_differs(got, right), "before the loss %s; after the runbook's steps %s" % (right, got)


run(case)
