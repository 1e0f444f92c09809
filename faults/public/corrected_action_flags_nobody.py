"""A vendor corrects a corporate action under its own identity. The reply is `conflict`, so the cluster has two versions,
but no holder is flagged and `doubts` is empty. No input withdraws or replaces a split, so one that is known to be wrong still takes effect.
1. A 5 for 4 split is put off by a week, before its time. Right: 1,000 shares, equity 22,000, shortfall 3,000. It shows 1,250 and 47,000.
2. A reverse split's ratio is corrected from 12 to 15, before its time. Right: 800 shares, equity 12,000. It shows 1,000 and 15,000.
3. A dividend is corrected from 0.20 to 2, before its time. Right: equity 100,000. It shows 118,000.
4. A future's final price is corrected from 5,000 to 4,900. Right: equity 0. It shows 50,000.
A flag would be right too. --control sends only the right version of each.
Cause: Splits, DividendPayer and Actions return the conflict and raise no doubt. Splits refuses the right ratio under a new number."""
import time
from pubrig import CONTROL, at, day, iso, run, wrong


def case(c):
    cut = at(6, "22:00")
    for name, price in (("ELM", 100), ("OAK", 1), ("ASH", 50)):
        c.define(name, price)
        c.mark(name, price)
    c.define("IDXF", 5000, kind="future", multiplier=50, contract_margin="4000", expiry=day(0))
    c.open("PUT_OFF", -78000, cut, ("ELM", 1000))
    c.open("RATIO", 0, cut, ("OAK", 12000))
    c.open("DIVIDEND", 600000, cut, ("ASH", -10000))
    c.open("FINAL", 50000, cut, ("IDXF", 10, "5000"))
    soon = iso(4)

    def twice(kind, first, **right):
        if not CONTROL:
            c.post(kind, first)
        c.send(kind, {**first, **right})

    twice(
        "splits",
        dict(source="vendor", sequence=1, instrument="ELM", new_shares=5, old_shares=4, effective=soon),
        effective=iso(7 * 86400),
    )
    twice(
        "splits",
        dict(source="vendor", sequence=2, instrument="OAK", new_shares=1, old_shares=12, effective=soon),
        old_shares=15,
    )
    twice("dividends", dict(source="vendor", sequence=3, instrument="ASH", amount="0.2", ex_time=soon), amount="2")
    twice("expiries", dict(instrument="IDXF", price="5000"), price="4900")
    assert iso() < soon, "the corrections came too late for this case"
    time.sleep(4.5)
    c.mark("ELM", 100)
    c.mark("OAK", 15)
    c.mark("ASH", 48)
    return [
        wrong(c.see("PUT_OFF"), "a split that was put off", equity=22000, shortfall=3000),
        wrong(c.see("RATIO"), "a corrected ratio", equity=12000),
        wrong(c.see("DIVIDEND"), "a corrected dividend", equity=100000),
        wrong(c.see("FINAL"), "a corrected final price", equity=0),
    ]


run(case)
