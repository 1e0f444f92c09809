"""A dividend is loaded after a later split of its stock, and is refused. The short that owes it is not flagged.
Right: equity 100,000, or a flag. The control loads them in order."""
from chain import BEFORE, CLOSE, CUT_OFF, LATER, dividend, split
from desk import CONTROL, run, wrong


def case(d):
    d.stocks(BEFORE, ELM=51)
    d.open("A", 610000, CUT_OFF, ELM=-10000)
    steps = [lambda: split(d, "ELM", 2, 1, LATER), lambda: dividend(d, "ELM", 1)]
    for step in reversed(steps) if CONTROL else steps:
        step()
    d.post("marks", dict(instrument="ELM", price="25", time=CLOSE))
    yield wrong(d.see("A"), 100000, "after both")


run(case)
