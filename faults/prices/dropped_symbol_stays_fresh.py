"""The vendor dropped a symbol a month ago, and the feed's images go on naming it with its last tick, as a Java publisher's do.
Its holder is fresh at that price. The control's images leave it out."""
import time
from pricerig import CONTROL, Cluster, DAY, Feed, flagged, run, show


def case():
    with Cluster() as c:
        c.post("instruments", *[dict(instrument=name, kind="stock", price="70") for name in ("ELM", "OAK")])
        c.account("A", "0", ELM=1000)
        dropped = {} if CONTROL else {"ELM": ("70", time.time() - 30 * DAY)}
        for n in c.names:
            Feed(c, n, lambda t: dict(dropped, OAK=("70", t)))
        time.sleep(2)
        a = c.calmest("A", seconds=10)
        return not flagged(a), show(a)


run(case)
