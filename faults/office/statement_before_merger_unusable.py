"""Last night's statement is reconciled this morning, after a stock merger. It is right to the cent for the account that held the target,
and has a true break in another account. The manual allows that a break across a merger is refused. But the account that agrees shows 2 false breaks, one with no name,
and `--apply` fails with only "instrument is empty", which names no account and no cause. No other account's break is booked.

B stays at 100 OAK and equity 5,000 with no flag. Right: B has 200 and 10,000, or the refusal names the merger.
Cause: the comparison can't name or take back a merged holding, and the whole statement fails on it (Comparison.adjust).
The control has no merger."""
from desk import CONTROL, at, run, wrong


def case(d):
    d.stocks(at(3, "21:00"), TARGET=25, BUYER=50, OAK=50)
    d.open("A", 0, at(3, "21:00"), TARGET=1000)
    d.open("B", 0, at(3, "21:00"), OAK=100)
    if not CONTROL:
        d.post(
            "splits",
            dict(
                source="actions", sequence=1, instrument="TARGET", new_shares=1, old_shares=2, effective=at(1, "14:30")
            ),
        )
        d.post("symbol-changes", dict(instrument="TARGET", new_symbol="BUYER"))
    statement = "account,instrument,quantity\nA,TARGET,1000\nB,OAK,200\n", "account,amount\nA,0\nB,0\n", at(2, "21:00")
    d.reconcile(*statement)
    code, out = d.apply(*statement)
    yield wrong(d.see("A"), 25000, "the target's holder")
    seen = d.see("B")
    if "merger" not in out:
        yield wrong(seen, 10000, "the other account, after '%s'" % out.splitlines()[-1])


run(case)
