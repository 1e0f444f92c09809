"""A what-if with a payment in GBp, which is pence, counts it as that many pounds. The real payment waits in suspense.

Promise: a what-if charges what its inputs really would, and GBp is pence (fix-reports.md).
Cause: NamedMarket.currency finds the code by idOf, which puts it in capitals. The control writes GBX, which is refused."""
import json
from book import define
from decimal import Decimal
from venue import CONTROL, Cluster, check, run


def main():
    with Cluster() as cluster:
        assert define(cluster, "GBP", "fx", "1.25")
        code, text = cluster.call(
            "/v1/accounts/A/what-if", dict(cash=[dict(amount="1000000", currency="GBX" if CONTROL else "GBp")])
        )
        if code == 400:
            return check(True, "refused: " + text)
        supposed = json.loads(text)["supposed"]
        check(
            supposed["incomplete"] or Decimal(supposed["equity"]) == 112500,
            f"a million pence give an equity of {supposed['equity']}, for 112,500",
        )


run(main)
