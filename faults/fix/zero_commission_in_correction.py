"""A venue puts Commission=0 on reports that it does not charge, and repeats that in a correction.
A: a leg's price is corrected, and then the summary states a commission of 10. It is dropped, with no flag.
B: nothing is ever charged, and a correction comes in both forms. The second is rejected and the account flagged; 0.4.0 flags nothing.
Cause: a correction keeps its zero charges, and Planner.withChargesToBook lets them choose the order's form. In the control the corrections leave tag 12 out."""
from venue import CONTROL, Cluster, Venue, check, day, fill, run, stamp

LEGS = "555=2|600=IBM|624=1|623=1|637=51|600=MSFT|624=2|623=1|637=50|"
WHEN = f"75={day()}|60={stamp(-9)}|"
ZERO = "" if CONTROL else "12=0|"


def main():
    with Cluster() as cluster:
        venue = Venue(cluster).log_on()

        def send(exec_id, account, price, what, tail, side=1, kind="150=F|"):
            venue.send(fill(exec_id + account, account, 100, price, what, side, kind, "O" + account, WHEN, tail))
            venue.settle()

        for account in "AB":
            send("L1", account, 51, "55=IBM|442=2|", "12=0|")
            send("L2", account, 50, "55=MSFT|442=2|", "12=0|", 2)
        send("S", "B", 1, "55=PAIR|442=3|", "12=0|" + LEGS)
        for account in "AB":
            send("C", account, 50, "55=IBM|442=2|", ZERO, kind=f"150=G|19=L1{account}|")
        send("S", "A", 1, "55=PAIR|442=3|", "12=10|" + LEGS)
        send("D", "B", 0, "55=PAIR|442=3|", ZERO + LEGS.replace("637=51", "637=50"), kind="150=G|19=SB|")
        seen = cluster.see("A")
        check(seen.flagged or float(seen.equity) == 99990, f"a commission of 10 leaves 99990: {seen}")
        seen = cluster.see("B")
        check(not seen.flagged and not venue.rejects(), f"nothing is charged: {seen}; rejects {venue.rejects()}")


run(main)
