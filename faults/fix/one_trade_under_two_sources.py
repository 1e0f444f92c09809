"""Two sessions carry one trade under different `source`s. It is booked twice, unflagged. In the control they share the source."""
from venue import CONTROL, Cluster, Venue, fill, run


def main():
    with Cluster({"ONE": "", "TWO": "" if CONTROL else 'source = "other"'}) as cluster:
        report = fill("E1", "A")
        for sender in ("ONE", "TWO"):
            venue = Venue(cluster, sender).log_on()
            venue.send(report)
            venue.settle()
        cluster.expect("A", {"IBM": 100}, "after both copies")


run(main)
