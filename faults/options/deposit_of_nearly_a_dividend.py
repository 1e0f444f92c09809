"""A statement lacks an unpaid dividend of 10,000, and has a deposit of 9,950 that nobody sent. The difference is booked as a small break, and the dividend is gone.
Right: equity 509,950, or a flag. The control has no deposit."""
from chain import BEFORE, CUT_OFF, LATER, dividend
from desk import CONTROL, run, wrong


def case(d):
    d.stocks(BEFORE, ELM=50)
    d.open("A", 0, CUT_OFF, ELM=10000)
    deposit = 0 if CONTROL else 9950
    assert dividend(d, "ELM", 1)
    code, _ = d.apply("account,instrument,quantity\nA,ELM,10000\n", "account,amount\nA,%d\n" % deposit, LATER)
    if code == 0:
        yield wrong(d.see("A"), 500000 + deposit, "after the statement")


run(case)
