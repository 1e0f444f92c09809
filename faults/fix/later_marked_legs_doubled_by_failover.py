"""A spread comes as a summary, and as legs with 442=2 under another OrderID, stamped 2 s later. The node is killed between the two forms.
Both are booked: 200 for 100, with no flag. 0.4.0 rejects the second form, and so does the control, in which the node is not killed.
Cause: BookedLegs finds a leg only within a second of its time, where the node's memory compares any time."""
import time
from venue import CONTROL, Cluster, Venue, check, day, fill, run, stamp

LEGS = "555=2|600=IBM|624=1|623=1|637=51|600=MSFT|624=2|623=1|637=50|"
HELD = {"IBM": 100, "MSFT": -100}


def main():
    with Cluster() as cluster:
        venue = Venue(cluster).log_on()
        first, later = (f"75={day()}|60={stamp(seconds)}|" for seconds in (-2, 0))
        venue.send(fill("S", "A", 100, 1, "55=PAIR|442=3|", order="PARENT", when=first, tail=LEGS))
        venue.settle()
        if not CONTROL:
            cluster.kill("a1")
            venue.drop()
            venue.log_on("b1")
        venue.send(fill("L1", "A", 100, 51, "55=IBM|442=2|", order="CHILD", when=later))
        venue.send(fill("L2", "A", 100, 50, "55=MSFT|442=2|", 2, order="CHILD", when=later))
        venue.settle()
        time.sleep(3)
        seen = cluster.see("A")
        check(seen.flagged or seen.positions == HELD, f"one spread of 100: {seen}")


run(main)
