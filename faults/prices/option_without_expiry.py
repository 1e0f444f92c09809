"""An option that expired last week was defined with no `expiry`, and its name is no OSI symbol. It is valued as if it were live, with no flag.
The control states the date."""
from pricerig import CONTROL, Cluster, DAY, flagged, run, show


def case():
    with Cluster() as c:
        c.post("instruments", dict(instrument="ELM", kind="stock", price="40", feed="manual"))
        call = dict(instrument="ELM-C45", kind="call", underlying="ELM", strike="45", price="2", feed="manual")
        if not c.taken("instruments", dict(call, expiry=c.now(-7 * DAY)[:10]) if CONTROL else call):
            return False, "refused"
        c.account("A", "0", **{"ELM-C45": 10})
        a = c.calmest("A")
        return not flagged(a) and a["equity"] != "0.00", show(a)


run(case)
