"""A load raises no unflagged breach.
An account is opened with a credit. Its shorts come in one call, and its longs in the next. It is solvent once loaded, yet between the
calls it is in shortfall with no flag. Right: half_loaded. Cause: nothing tells the cluster that another call is to come.
The control sends both rows in one call."""
from clientrig import CONTROL, Cluster, run


def case():
    with Cluster() as c:
        c.stock("ELM")
        c.stock("OAK")
        c.post("accounts", [dict(account="A", cash="1000")])
        rows = [dict(account="A", instrument="ELM", quantity=-100), dict(account="A", instrument="OAK", quantity=200)]
        c.post("positions", rows if CONTROL else rows[:1])
        between = c.get("accounts/A")
        if not CONTROL:
            c.post("positions", rows[1:])
        assert c.get("accounts/A")["shortfall"] == "0.00"
        return between["shortfall"] != "0.00" and not between[
            "incomplete"
        ], "after the first call: shortfall %s, incomplete %s" % (between["shortfall"], between["incomplete"])


run(case)
