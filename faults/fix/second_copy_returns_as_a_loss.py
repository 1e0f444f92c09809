"""Two copies of a drop copy are logged on, at a1 and c1, before the day's first trade. The one at c1 loses its connection, 20 trades are made,
and it logs on again with its next number and resends all that it is asked for. The copy at a1 is sound throughout, and every fill is booked.
Yet every account is flagged as a loss until an operator dismisses that. Right: no flag.
Cause: the Logon is compared with the other copy's bookmark, whose number is nearer, and its own has no report by which to be known.
In the control one trade is made before the connection is lost. See also second_copy_reads_the_day_again.py."""
import time
from venue import CONTROL, Cluster, Venue, check, fill, run


def main():
    with Cluster() as cluster:
        returning = Venue(cluster).log_on("c1")
        time.sleep(5)  # So its numbers are a few heartbeats ahead.
        steady = Venue(cluster).log_on("a1")
        time.sleep(3)

        def trade(name):
            body = fill(name, "A")
            steady.send(body)
            returning.send(body)

        if CONTROL:
            trade("E")
        returning.settle()
        returning.drop()
        for i in range(20):
            trade(f"E{i}")
        steady.settle()
        returning.log_on("c1").settle()
        time.sleep(7)
        seen = cluster.see("A")
        assert seen.positions == {"IBM": 2000 + 100 * CONTROL}, seen
        print("asked for", returning.requests)
        check(not (other := cluster.see("B")).flagged, f"7 s after both copies have caught up: {other}")


run(main)
