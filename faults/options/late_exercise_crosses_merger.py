"""An exercise from before a stock merger is loaded after it. It delivers the buyer's shares, one for each of the target's.

ELM, at 120, merges into OAK, at 150, at 0.8. The split, the change of symbol and the adjustment are loaded as the manual says. The day before
the merger, 10 ELM calls at 90 were exercised. The account gets 1,000 OAK and equity 60,000, with no flag. Right: 800 OAK and 30,000.
Cause: Deliveries takes the option's terms of the row's time, but its present underlying, so Trades never converts the shares.
The control loads the exercise before the merger."""
from chain import ACTION, BEFORE, CUT_OFF, adjust, call, deliver, split
from desk import CONTROL, run, wrong


def case(d):
    d.stocks(BEFORE, ELM=120, OAK=150)
    call(d, "ELM-C90", "ELM", 90, 30)
    d.open("A", 0, CUT_OFF, **{"ELM-C90": 10})
    if CONTROL:
        assert deliver(d, "exercises", "A", "ELM-C90", 10, BEFORE)
    assert split(d, "ELM", 4, 5)
    d.must("symbol-changes", "instrument,new_symbol\nELM,OAK\n")
    assert adjust(d, "ELM-C90", deliverable=80, effective=ACTION)
    deliver(d, "exercises", "A", "ELM-C90", 10, BEFORE)
    yield wrong(d.see("A"), 30000, "after the late exercise", {"OAK": 800})


run(case)
