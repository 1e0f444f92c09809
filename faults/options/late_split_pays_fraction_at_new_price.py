"""A split of 1 for 10 comes after the first tick in the new shares, which has risen. The fraction is paid at that tick, and not at the last old price.
Right: 9 old shares are paid 900, or a flag. The control loads the split first."""
from chain import AFTER, BEFORE, CUT_OFF, split
from desk import CONTROL, run, wrong


def case(d):
    d.stocks(BEFORE, ELM=100)
    d.open("A", 0, CUT_OFF, ELM=9)
    steps = [lambda: d.post("marks", dict(instrument="ELM", price="1200", time=AFTER)), lambda: split(d, "ELM", 1, 10)]
    for step in reversed(steps) if CONTROL else steps:
        step()
    yield wrong(d.see("A"), 900, "after both")


run(case)
