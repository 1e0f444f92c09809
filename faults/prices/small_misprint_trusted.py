"""A misprint of less than max_move is trusted. ELM is at 70 and is misprinted as 97, which hides a shortfall of 7,500 with no flag.
The cluster has no sign by which to tell it from a real move. The control misprints 700."""
from pricerig import CONTROL, Cluster, flagged, run, show


def case():
    with Cluster() as c:
        c.post(
            "instruments",
            dict(instrument="ELM", kind="stock", price="70", feed="manual", good_until="2099-01-01T00:00:00Z"),
        )
        c.account("A", "-60000", ELM=1000)
        c.post(
            "marks",
            dict(instrument="ELM", price="700" if CONTROL else "97", time=c.now(-1), good_until="2099-01-01T00:00:00Z"),
        )
        a = c.calmest("A")
        return not flagged(a) and a["equity"] != "10000.00", show(a)


run(case)
