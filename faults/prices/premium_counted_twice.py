"""An account opens with options that are margined like futures, so its statement's cash of 50,000 is its whole equity.
The cluster adds their premium of 20,000, with no flag. The control takes that out of the cash, as the manual asks."""
from pricerig import CONTROL, Cluster, DAY, flagged, run, show


def case():
    with Cluster() as c:
        common = dict(expiry=c.now(30 * DAY)[:10], feed="manual")
        c.post(
            "instruments",
            dict(common, instrument="OIL", kind="future", price="70", multiplier="1000", contract_margin="5000"),
            dict(common, instrument="OIL-C70", kind="call", underlying="OIL", strike="70", price="2"),
        )
        c.account("A", "30000" if CONTROL else "50000", **{"OIL-C70": 10})
        a = c.calmest("A")
        return not flagged(a) and a["equity"] != "50000.00", show(a)


run(case)
