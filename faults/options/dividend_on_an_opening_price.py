"""A stock that is still at last night's opening price goes ex. Its holder is paid, and the mark is not lowered, so the dividend counts twice.
Right: equity stays 500,000, or a flag. The control gives the price its time."""
from chain import BEFORE, CUT_OFF, dividend
from desk import CONTROL, run, wrong


def case(d):
    d.stocks(BEFORE if CONTROL else None, ELM=50)
    d.open("A", 0, CUT_OFF, ELM=10000)
    dividend(d, "ELM", 1)
    yield wrong(d.see("A"), 500000, "after the dividend")


run(case)
