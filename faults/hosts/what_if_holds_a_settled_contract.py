"""A what-if treats a fill in a settled instrument as a position, although the real fill is turned into cash at once.
A is long 10 June futures and 20,000 short of margin. A what-if that sells 10 of the March future, which has been settled, pairs them as a spread,
and says with no flag that A would have an excess of 25,000. After that very fill A is still 20,000 short.
Promise: a what-if gives "the answer after proposed changes" (commands.md), and a fill after an expiry "is booked and settled at once" (corporate-actions.md).
Cause: Forecasts.supposedHoldings adds a lot for any instrument that the market lists, and a settled one stays listed until it is forgotten.
--control leaves March live."""
from deskrig import account, fill, instrument, save
from hostrig import CONTROL, Cluster, run, today


def case():
    with Cluster() as c:
        c.up()
        for name, days in (("JUN", 90), ("MAR", 5 if CONTROL else -1)):
            instrument(
                c,
                name,
                70,
                kind="future",
                multiplier=1000,
                contract_margin="5000",
                spread_margin="500",
                expiry=today(days),
                **{"class": "JUN"}
            )
        if not CONTROL:
            save(c, "expiries", dict(instrument="MAR", price="70"))
        account(c, "A", 30000)
        fill(c, "A", "JUN", 10, 70)
        assert c.answer("A")["shortfall"] == "20000.00", c.answer("A")
        code, reply = c.call(
            "a1", "/v1/accounts/A/what-if", dict(fills=[dict(instrument="MAR", quantity=-10, price="70")])
        )
        if code == 400:
            return False, "the what-if was refused"
        fill(c, "A", "MAR", -10, 70)
        supposed, real = reply["supposed"], c.answer("A")
        faulty = supposed["excess"] != real["excess"] and not supposed["incomplete"] and not reply["stale"]
        return faulty, "the what-if's excess is %s (incomplete: %s), and the real one %s" % (
            supposed["excess"],
            supposed["incomplete"],
            real["excess"],
        )


run(case)
