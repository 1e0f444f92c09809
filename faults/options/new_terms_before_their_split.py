"""An option's new strike is loaded before its split of 2 for 1, and is halved again.
Right: an exercise of 20 contracts buys 2,000 shares at 45, so equity is 30,000; or a flag. The control loads the split first."""
from chain import BEFORE, CUT_OFF, call, deliver, in_turn, split
from desk import CONTROL, run, wrong


def case(d):
    d.stocks(BEFORE, ELM=120)
    call(d, "ELM-C", "ELM", 90, 30)
    d.open("A", 0, CUT_OFF, **{"ELM-C": 10})
    steps = [lambda: d.load("instruments", "instrument,strike\nELM-C,45\n")[0] == 0, lambda: split(d, "ELM", 2, 1)]
    in_turn(*(reversed(steps) if CONTROL else steps))
    deliver(d, "exercises", "A", "ELM-C", 20)
    yield wrong(d.see("A"), 30000, "after the exercise")


run(case)
