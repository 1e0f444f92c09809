"""A venue gives a spread's legs in reports of their own, with no 442=2 and other OrderIDs than the summary. Both forms are booked,
unflagged. The control gives them the summary's OrderID."""
from venue import CONTROL, Cluster, Venue, fill, run


def main():
    with Cluster() as cluster:
        venue = Venue(cluster).log_on()
        venue.send(fill("L1", "A", order="O" if CONTROL else "O1"))
        venue.send(fill("L2", "A", what="55=MSFT|", side=2, order="O" if CONTROL else "O2"))
        venue.send(
            fill(
                "S",
                "A",
                100,
                0,
                "55=PAIR|",
                order="O",
                tail="442=3|555=2|600=IBM|623=1|624=1|637=50|600=MSFT|623=1|624=2|637=50|",
            )
        )
        venue.settle()
        cluster.expect("A", {"IBM": 100, "MSFT": -100}, "after both forms")


run(main)
