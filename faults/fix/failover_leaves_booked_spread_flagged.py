"""A spread's two forms share their OrderID, as the manual asks, and the node is killed between them. The holdings are right, and the flags stay. 0.4.0 flags nobody.
A: unmarked legs, then the summary. They were saved with no hint. B: the summary, then unmarked legs with a commission: the charges of the refused
OrderFill are sent all the same, and have "no trade". C: the second of two equal fills in one second, with marked legs: only the first has a hint.
In the control the node is not killed."""
import time
from venue import CONTROL, Cluster, Venue, check, day, fill, run, stamp

LEGS = "555=2|600=IBM|624=1|623=1|637=51|600=MSFT|624=2|623=1|637=50|"
WHEN = f"75={day()}|60={stamp(-9)}|"


def main():
    with Cluster(accounts="ABC") as cluster:
        venue = Venue(cluster).log_on()

        def summary(account, tail, n=""):
            venue.send(fill(f"S{n}{account}", account, 100, 1, "55=PAIR|442=3|", 1, "150=F|", account, WHEN, tail))

        def legs(account, tail, n=""):
            venue.send(fill(f"L{n}{account}", account, 100, 51, "55=IBM|", 1, "150=F|", account, WHEN, tail))
            venue.send(fill(f"M{n}{account}", account, 100, 50, "55=MSFT|", 2, "150=F|", account, WHEN, tail))

        legs("A", "")
        summary("B", "12=10|" + LEGS)
        summary("C", LEGS, "1")
        legs("C", "442=2|", "1")
        summary("C", LEGS, "2")
        venue.settle()
        if not CONTROL:
            cluster.kill("a1")
            venue.drop()
            venue.log_on("b1")
        summary("A", LEGS)
        legs("B", "12=5|")
        legs("C", "442=2|", "2")
        venue.settle()
        time.sleep(3)
        for account, size in dict(A=100, B=100, C=200).items():
            seen = cluster.see(account)
            check(seen.positions == {"IBM": size, "MSFT": -size} and not seen.flagged, f"all is booked once: {seen}")


run(main)
