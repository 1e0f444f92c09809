"""A statement lacks a dividend of 10,000, and has a deposit of 6,000 that nobody sent. The dividend is loaded afterwards, and is taken to be in that break.
Right: equity 506,000, or a flag. The control has no deposit."""
from chain import AFTER, BEFORE, CUT_OFF, LATER, dividend
from desk import CONTROL, run, wrong


def case(d):
    d.stocks(BEFORE, ELM=50)
    d.open("A", 0, CUT_OFF, ELM=10000)
    deposit = 0 if CONTROL else 6000
    d.post("marks", dict(instrument="ELM", price="49", time=AFTER))
    assert d.apply("account,instrument,quantity\nA,ELM,10000\n", "account,amount\nA,%d\n" % deposit, LATER)[0] == 0
    dividend(d, "ELM", 1)
    yield wrong(d.see("A"), 500000 + deposit, "after the late dividend")


run(case)
