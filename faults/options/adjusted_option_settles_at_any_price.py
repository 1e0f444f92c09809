"""The check of a settlement's price is left out for any option with a `deliverable`, as after a merger or a reverse split.
So the usual mistake, which is to give the stock's price, is booked for good. So is any larger figure.

A call at 100 delivers 83.81 shares at 120, and is marked at 2. It is settled at 120. A short of 10 pays 120,000: equity -70,000 for about 48,000, with no flag.
Right: the row is refused, as it is for a plain option. Cause: PayoutCheck. The control's option has no `deliverable`."""
from chain import BEFORE, CUT_OFF, call, settle
from desk import CONTROL, run, wrong


def case(d):
    d.stocks(BEFORE, ELM=120)
    call(d, "ELM-C", "ELM", 119, 2) if CONTROL else call(d, "ELM-C", "ELM", 100, 2, deliverable="83.81")
    d.open("A", 50000, CUT_OFF, **{"ELM-C": -10})
    settle(d, "ELM-C", 120)
    yield wrong(d.see("A"), 48000, "after the misprint")


run(case)
