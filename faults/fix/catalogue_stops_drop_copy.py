"""With 330,000 instruments in 768 MiB of heap, the shard has room and takes fills by HTTP, but no FIX report is ever booked, at any node.
The session is `stuck` for good, and an account with no earlier trade from it is not even flagged.
Right: the fill is booked. Cause: a session books nothing until it has fetched the whole catalogue (ClusterDirectory), which is a heavy query
that is refused unless 1,500 bytes for each instrument, and half the reserve, are free (Queries.catalogue, HeapCosts). The control has 20,000."""
import os
import re
from tlsrig import Caller, Site
from venue import CONTROL, STARTED, check, fill, run, until

COUNT = 20_000 if CONTROL else int(os.environ.get("COUNT", 330_000))


def main():
    with Site() as cluster:
        for first in range(0, COUNT, 10_000):
            cluster.post(
                "instruments",
                *[
                    dict(instrument=f"I{i}", kind="stock", price="50", feed="manual")
                    for i in range(first, first + 10_000)
                ],
            )
        row = dict(
            source="other", sequence=1, account="B", instrument="IBM", quantity=1, price="50", time=STARTED.isoformat()
        )
        assert cluster.post("fills", row) == ["saved"]
        venue = Caller(cluster).log_on("a1")
        venue.send(fill("E1", "A", 900))
        booked = until(lambda: cluster.see("A").positions == {"IBM": 900}, 25)
        assert cluster.post("fills", {**row, "sequence": 2}) == ["saved"], "the shard is full"
        print(
            *re.findall(r"(?m)^shortfall_(?:heap_room|refusing).*", cluster.call("/metrics", node="a1")[1]),
            *re.findall("again: .*", cluster.log())[-1:],
            sep="\n",
        )
        check(booked, f"{cluster.see('A')}; {cluster.call('/readyz/fix', node='a1')}")


run(main)
