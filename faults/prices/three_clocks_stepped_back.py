"""All three clocks are stepped back by 5 s beside a feed that has been 5 s late since the start, and it then passes as fresh.
The nodes see just what they would if three fast clocks were corrected beside a prompt feed. The control steps two."""
import time
from pricerig import CONTROL, Cluster, Feed, flagged, run, show


def case():
    with Cluster(clocks=True) as c:
        c.post("instruments", dict(instrument="ELM", kind="stock", price="100"))
        c.account("A", "-60000", ELM=1000)
        opened = time.time() - 60
        fell = time.time() + 15
        for n in c.names:
            Feed(c, n, lambda t: {"ELM": ("70", fell) if t >= fell else ("100", opened)}, lag=5)
        time.sleep(2)
        for n in c.names[:2] if CONTROL else c.names:
            c.set_clock(n, -5)
        time.sleep(fell + 2 - time.time())
        a = c.calmest("A")
        return not flagged(a) and a["equity"] != "10000.00", show(a)


run(case)
