"""An index option outside SPX, NDX and RUT that settles in the morning is taken to settle in the afternoon unless it says so.
The long then covers a short of the same day that outlives it, with no flag. The control states `settles`."""
from pricerig import CONTROL, Cluster, DAY, flagged, run, show


def case():
    with Cluster() as c:
        day = c.now(30 * DAY)[:10]

        def call(name, **more):
            return dict(
                instrument=name,
                kind="call",
                underlying="DJX",
                strike="400",
                expiry=day,
                price="5",
                feed="manual",
                **more
            )

        c.post(
            "instruments",
            dict(instrument="DJX", kind="index", price="400", feed="manual"),
            call("SHORT"),
            call("STATED", settles="am"),
        )
        if not c.taken("instruments", call("LONG", **(dict(settles="am") if CONTROL else {}))):
            return False, "refused"
        c.account("A", "10000", LONG=10, SHORT=-10)
        c.account("B", "10000", STATED=10, SHORT=-10)
        a, b = c.calmest("A"), c.calmest("B")
        return not flagged(a) and a["requirement"] != b["requirement"], "%s; right is a requirement of %s" % (
            show(a),
            b["requirement"],
        )


run(case)
