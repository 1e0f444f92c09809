"""A bust with no Account is rejected before its trade has come. The trade is then loaded from a file, and its account is not flagged:
only the session remembers the bust. In the control the trade comes by FIX."""
from venue import CONTROL, Cluster, STARTED, Venue, day, fill, run


def main():
    with Cluster() as cluster:
        venue = Venue(cluster).log_on()
        venue.send(fill("E2", None, 900, kind="150=H|19=E1|"))
        venue.settle()
        if CONTROL:
            venue.send(fill("E1", "A", 900))
            venue.settle()
        else:
            cluster.post(
                "executions",
                dict(
                    source="venue",
                    trade_date=day(0, "%Y-%m-%d"),
                    exec_id="E1",
                    account="A",
                    side="buy",
                    instrument="IBM",
                    quantity=900,
                    price="50",
                    time=STARTED.isoformat(),
                ),
            )
        cluster.expect("A", {}, "after the trade")


run(main)
