"""A client never sees an older tag for an account.
A subscriber loses its connection. An account enters shortfall and trades again, and the subscriber reads it. Its stream then resumes,
and gives that account's answer with the older tag. Right: no tag older than the read's.
Cause: the stream misses no change, and has its own order. The control starts a new stream instead of resuming."""
from clientrig import CONTROL, Cluster, Stream, fill, run, until


def case():
    with Cluster() as c:
        c.stock()
        c.post("accounts", [dict(account="A", cash="1000")])
        first = Stream(c, ["a1"])
        until(lambda: first.events, 20, "no list came")
        first.on = False
        first.join()
        c.post("fills", [fill(1, "A", 1000)])
        c.post("fills", [fill(2, "A")])
        read = c.get("accounts/A")
        second = Stream(c, ["b1"], "?after=" + read["token"], None if CONTROL else first.last_id)
        event, data, _ = until(lambda: second.events, 20, "no event came")[0]
        return data["position"] < read["position"], "read at %d, and then %s at %d" % (
            read["position"],
            event,
            data["position"],
        )


run(case)
