"""`why` shows a purchase of a currency at its mark as a loss of its whole cost under that currency, and an equal gain under `other`.

Promise: "An instrument's equity is the change in its value, with what its fills and its expiry paid or fetched", and `other` has
deposits, dividends and the like (desk.md).
Cause: Movers.since counts the dollars paid among the fill's proceeds. The currency received is cash and no position, and only
the earlier cash is valued. The control buys a stock."""
from book import define, trade
from decimal import Decimal
from venue import CONTROL, Cluster, check, run


def main():
    with Cluster() as cluster:
        assert define(cluster, "EUR", "fx", "1.10")
        name, price = ("IBM", 50) if CONTROL else ("EUR", "1.10")
        before = cluster.ask("/v1/accounts/A")["position"]
        trade(cluster, "A", name, 1000000, price)
        why = cluster.ask(f"/v1/accounts/A/why?from={before}")
        moved = sum(Decimal(row["equity"]) for row in why["instruments"] if row["instrument"] == name)
        check(
            moved == 0,
            f"{name} was bought at its mark, and moved equity by {moved}; other moved it by {why['other']['equity']}",
        )


run(main)
