"""A call that is 30 in the money is settled at 16, its last quote. That is final, and nobody is flagged.
Right: equity 30,000, by a refusal, or a flag. The control settles it at 30."""
from chain import BEFORE, CUT_OFF, call, settle
from desk import CONTROL, run, wrong


def case(d):
    d.stocks(BEFORE, ELM=120)
    call(d, "ELM-C", "ELM", 90, 30)
    d.open("A", 0, CUT_OFF, **{"ELM-C": 10})
    settle(d, "ELM-C", 30 if CONTROL else 16)
    yield wrong(d.see("A"), 30000, "after the settlement")


run(case)
