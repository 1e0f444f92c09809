"""A fill in the new shares comes before its split, and is rightly suspect. The split then explains it, but the account stays flagged
if it once traded at the same price in the old shares, although that trade was never in doubt. The control's old trade is ten cents away.

Promise: "A late split ends the flags on the fills that it explains" (CHANGELOG.md), and "Only the accounts concerned are flagged" (promises.md).
Cause: SuspectFills.judgeAgain matches doubts with fills by account, instrument and price, and not by identity.
"""
import sys
import time
from hosts import brief, iso
from smallrig import CONTROL, Cluster

with Cluster() as c:
    c.post(
        "instruments",
        [dict(instrument="K", kind="stock", price="100", feed="manual", good_until=iso(9000), stated_at=iso())],
    )
    c.post("accounts", [dict(account="A")])
    fill = lambda n, price: c.post(
        "fills", [dict(source="s", sequence=n, account="A", instrument="K", quantity=100, price=price, time=iso())]
    )
    read = lambda: brief(c.call("a1", "/v1/accounts/A")[1])
    fill(1, "50.6" if CONTROL else "50.5")
    c.post("marks", [dict(instrument="K", price="102", time=iso(), good_until=iso(9000))])
    assert not read()["incomplete"], read()
    time.sleep(1)
    effective = iso()
    time.sleep(1)
    fill(2, "50.5")
    assert "suspect_fill" in read()["reasons"], read()
    c.post("splits", [dict(source="ca", sequence=1, instrument="K", new_shares=2, old_shares=1, effective=effective)])
    print(after := read())
sys.exit(after["incomplete"])
