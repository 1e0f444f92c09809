"""A summary with no leg prices states a commission of 10. Its legs have 442=2, its OrderID and its time. The node is killed between the two forms.
The commission is never booked, and the account stays flagged "no leg of its order and time has come", although both have.
Cause: SpreadOrder.unpriced and firstLegs are only in the node's memory. In the control the node is not killed."""
import time
from venue import CONTROL, Cluster, Venue, check, day, fill, run, stamp

UNPRICED = "555=2|600=IBM|624=1|623=1|600=MSFT|624=2|623=1|"
WHEN = f"75={day()}|60={stamp(-9)}|"


def main():
    with Cluster() as cluster:
        venue = Venue(cluster).log_on()

        def summary(account, tail, n=""):
            venue.send(fill(f"S{n}{account}", account, 100, 1, "55=PAIR|442=3|", 1, "150=F|", account, WHEN, tail))

        def legs(account, tail, n=""):
            venue.send(fill(f"L{n}{account}", account, 100, 51, "55=IBM|", 1, "150=F|", account, WHEN, tail))
            venue.send(fill(f"M{n}{account}", account, 100, 50, "55=MSFT|", 2, "150=F|", account, WHEN, tail))

        summary("A", "12=10|" + UNPRICED)
        legs("B", "442=2|")
        venue.settle()
        if not CONTROL:
            cluster.kill("a1")
            venue.drop()
            venue.log_on("b1")
        legs("A", "442=2|")
        summary("B", "12=10|" + UNPRICED)
        venue.settle()
        time.sleep(3)
        for account in "AB":
            seen = cluster.see(account)
            check(float(seen.equity) == 99890 and not seen.flagged, f"all has come, and leaves 99890: {seen}")


run(main)
