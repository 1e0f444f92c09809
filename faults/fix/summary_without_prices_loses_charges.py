"""A spread's summary has no leg prices, and alone states a commission. Its legs come by themselves. The commission is never booked,
and flags the account. Right: it is booked with the first leg. In the control the first leg states it."""
from venue import CONTROL, Cluster, Venue, check, day, fill, run, stamp


def main():
    with Cluster() as cluster:
        venue, when = Venue(cluster).log_on(), f"75={day()}|60={stamp()}|"
        total, own = ("", "12=10|") if CONTROL else ("12=10|", "")
        legs = "555=2|600=IBM|624=1|623=1|600=MSFT|624=2|623=1|"
        venue.send(fill("S", "A", 100, 0, "55=PAIR|442=3|", 1, "150=F|", "O", when, total + legs))
        venue.send(fill("L1", "A", order="O", when=when, tail="442=2|" + own))
        venue.send(fill("L2", "A", what="55=MSFT|", side=2, order="O", when=when, tail="442=2|"))
        venue.settle()
        seen = cluster.see("A")
        check(not seen.flagged and seen.equity == "99990.00", f"{seen}; its equity is 99990")


run(main)
