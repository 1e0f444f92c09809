"""A spread's summary states a commission of 10, and its legs 5 each. The first leg's price is corrected, with its 5 again, by a report that
has no OrderID (A) or another one (B). The whole 10 is replaced by 5, with no flag.
Cause: Planner.withChargesToBook goes by the correction's own OrderID, not by that of the trade it names. In the control it has the order's, and flags the account."""
from venue import CONTROL, Cluster, Venue, check, day, fill, run, stamp

LEGS = "555=2|600=IBM|624=1|623=1|637=51|600=MSFT|624=2|623=1|637=50|"
WHEN = f"75={day()}|60={stamp(-9)}|"


def main():
    with Cluster() as cluster:
        venue = Venue(cluster).log_on()
        for account in "AB":
            order = "O" + account
            venue.send(
                fill("S" + account, account, 100, 1, "55=PAIR|442=3|", 1, "150=F|", order, WHEN, "12=10|" + LEGS)
            )
            venue.send(fill("L1" + account, account, 100, 51, "55=IBM|442=2|", 1, "150=F|", order, WHEN, "12=5|"))
            venue.send(fill("L2" + account, account, 100, 50, "55=MSFT|442=2|", 2, "150=F|", order, WHEN, "12=5|"))
            venue.settle()
            named = f"37={order}|" if CONTROL else dict(A="", B="37=NONE|")[account]
            body = fill(
                "C" + account, account, 100, 50, "55=IBM|442=2|", 1, f"150=G|19=L1{account}|", order, WHEN, "12=5|"
            )
            venue.send(body.replace(f"37={order}|", named))
            venue.settle()
            seen = cluster.see(account)
            check(seen.flagged or float(seen.equity) == 99990, f"a commission of 10 leaves 99990: {seen}")


run(main)
