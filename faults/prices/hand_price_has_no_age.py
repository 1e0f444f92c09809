"""A price set by hand an hour ago is fresh, with an age of a few milliseconds.

The brief allows no read of prices over 250 ms old without a mark. The answer has no flag, and nothing in it tells the price's date.
Cause: Freshness leaves the feed `manual` out of every age, and ManualPrices waits two weekdays. The control's price is five days old."""
import time
from pricerig import CONTROL, Cluster, DAY, flagged, run, show


def case():
    with Cluster() as c:
        c.post("instruments", dict(instrument="ELM", kind="stock", price="100", feed="manual"))
        c.account("A", "-60000", ELM=1000)
        c.post("marks", dict(instrument="ELM", price="101", time=c.now(-5 * DAY if CONTROL else -3600)))
        time.sleep(1)
        a = c.calmest("A")
        return not flagged(a) and not a["reasons"] and a["price_age_ms"] <= 250, show(a)


run(case)
