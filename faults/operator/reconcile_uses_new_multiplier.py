"""After a cut-off an account buys and sells 10 futures, and gains 500. Nobody holds the future, so its multiplier may be changed, and is, from 10 to 100.
Last night's statement, which is right, now shows a cash break of 4,500, and `--apply` books it: equity 15,000 for 10,500, with no flag.
Right: no break, or a refusal or a flag.
Cause: LaterPostings.add takes later trades out by the instrument's present terms, and RedefinedHoldings flags no account that is flat.
The control leaves the multiplier as it is."""
from oprig import CONTROL, Cluster, run, today
from twins import buy, figures, now, saved, write


def case():
    with Cluster() as c:
        c.up()
        saved(
            c,
            "instruments",
            dict(
                instrument="FUT",
                kind="future",
                multiplier=10,
                contract_margin="10",
                price="50",
                feed="manual",
                expiry=today(50),
            ),
        )
        saved(c, "accounts", dict(account="A", cash="10000"))
        cut = now()
        buy(c, ["A"], "FUT", 10, "50")
        buy(c, ["A"], "FUT", -10, "55")
        if not CONTROL:
            c.post("instruments", [dict(instrument="FUT", multiplier=100)], accept=(200, 400, 422))
        assert c.answer("A")["equity"] == "10500.00"
        result = c.cli(
            "reconcile",
            write(c, "p.csv", "account,instrument,quantity\n"),
            "--cash",
            write(c, "c.csv", "account,amount\nA,10000\n"),
            "--as-of",
            cut,
            "--apply",
        )
        got = figures(c, "A")
        return got["equity"] != "10500.00" and not got[
            "flags"
        ], "equity is %s (10500.00 is right), flags %s, after %r" % (got["equity"], got["flags"], result)


run(case)
