"""Under 0.3.0 (OLD_RELEASE, or built from 6b02c690), account A is short over an ex time, and the stock is then bought out for cash. After the
upgrade a statement that still lacks the dividend takes the 20,000 charge off A. Account B is short another stock, and two statements agreed without its dividend, which
is loaded only after the upgrade: it is `saved` and B is never charged. Neither is flagged. Right: both owe 20,000, or are flagged.
Cause: DividendPayer.accrueEarlier works accruals out from the lots held at the upgrade, and a settled stock has none; BookedBreaks pass over an
account whose statements are from before version 4, and raise no doubt. The control runs it all under this release."""
from oprig import CONTROL, Cluster, SF, run, say
from twins import buy, figures, now, numbered, release, saved, statement, stock, upgrade


def case():
    with Cluster(launcher=SF if CONTROL else release("6b02c690", "OLD_RELEASE")) as c:
        c.up()
        saved(c, "instruments", stock("ELM", "100"), stock("OAK", "100"))
        saved(c, "accounts", dict(account="A", cash="500000"), dict(account="B", cash="500000"))
        buy(c, ["A"], "ELM", -10000, "100")
        buy(c, ["B"], "OAK", -10000, "100")
        of_b = lambda: statement(c, "B,OAK,-10000\n", "B,1500000\n", now())
        assert of_b()[0] == 0
        ex = now()
        assert of_b()[0] == 0
        saved(c, "dividends", numbered(instrument="ELM", amount="2", ex_time=now()))
        saved(c, "expiries", dict(instrument="ELM", price="100"))
        assert c.answer("A")["equity"] == "480000.00"
        upgrade(c)
        say(statement(c, "", "A,500000\n", now()))
        say(c.post("dividends", [numbered(instrument="OAK", amount="2", ex_time=ex)], accept=(200, 422)))
        got = {a: figures(c, a) for a in "AB"}
        return any(f["equity"] != "480000.00" and not f["flags"] for f in got.values()), "; ".join(
            "%s has equity %s (480000.00 is right), flags %s" % (a, f["equity"], f["flags"]) for a, f in got.items()
        )


run(case)
