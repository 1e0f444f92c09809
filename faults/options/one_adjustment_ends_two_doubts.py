"""A stock has two actions, and each calls for an adjustment. The first one's terms end the flag, although they are dated before the second.

ELM splits 3 for 2, and a day later pays a special dividend of 10. The split's adjustment is loaded, with its `effective`. The calls now have a strike
of 60 and no flag, where 50 is right. A short of 10 is assigned, and gets 90,000 for 75,000: equity 45,000 for 30,000, which hides a shortfall of 1,500.
Cause: OptionAdjuster ends the option's one doubt, whichever action raised it.
The control loads the split's adjustment before the dividend, which leaves the holder flagged."""
from chain import ACTION, BEFORE, CUT_OFF, adjust, call, deliver, dividend, in_turn, split
from desk import CONTROL, at, run, wrong


def case(d):
    d.stocks(BEFORE, ELM=120)
    call(d, "ELM-C90", "ELM", 90, 30)
    d.open("A", 60000, CUT_OFF, **{"ELM-C90": -10})
    assert split(d, "ELM", 3, 2)
    steps = [
        lambda: dividend(d, "ELM", 10, at(1, "13:30")),
        lambda: adjust(d, "ELM-C90", strike=60, multiplier=150, effective=ACTION),
    ]
    in_turn(*(steps[::-1] if CONTROL else steps))
    if not d.see("A")["flags"]:
        yield "the holder is not flagged, although the dividend's terms have not come"
        deliver(d, "assignments", "A", "ELM-C90", 10)
        yield wrong(d.see("A"), 30000, "after the assignment")


run(case)
