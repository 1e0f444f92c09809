"""The adjustments file has no `effective`, and is loaded before the splits file. Its terms date from the load. The split then takes
the option for adjusted, so it neither converts it nor flags it. An exercise from between the split and the load is booked on the terms from before the split.

ELM has a reverse split of 1 for 10, from 120 to 1,200, and its calls at 90 now deliver 10 shares. An exercise of 10 gets 1,000 new shares:
equity 1,110,000 with no flag, and every load exits with 0. Right: 100 shares and 30,000. The manual asks for the action first, but nothing refuses this order.
Cause: OptionAdjuster dates the row now, and Splits does not move it back to the split that it allows for.
The control loads the split first."""
from chain import BEFORE, CUT_OFF, adjust, call, deliver, in_turn, split
from desk import CONTROL, run, wrong


def case(d):
    d.stocks(BEFORE, ELM=120)
    call(d, "ELM-C90", "ELM", 90, 30)
    d.open("A", 0, CUT_OFF, **{"ELM-C90": 10})
    steps = [lambda: adjust(d, "ELM-C90", deliverable=10), lambda: split(d, "ELM", 1, 10)]
    in_turn(*(steps[::-1] if CONTROL else steps))
    deliver(d, "exercises", "A", "ELM-C90", 10)
    yield wrong(d.see("A"), 30000, "after the exercise", {"ELM": 100})


run(case)
