""""Without `effective`, a flagged option is adjusted as of its split or dividend", and a row is refused "if a later split or adjustment has taken effect".
A special dividend's terms, with no `effective`, come after a later whole split. They are neither refused nor converted, and end the flag.

ELM pays 12, and then splits 2 for 1. The dividend's notice makes a strike of 90 into 78, which is 39 after the split. The calls get 78.
An exercise of all 20 pays 156,000: equity -48,000 with no flag, and a false shortfall of 75,000. Right: 30,000 and none.
Cause: OptionAdjuster moves the row's time up to the latest conversion, so the check at :151 can never refuse it.
The control loads the adjustment before the split."""
from chain import BEFORE, CUT_OFF, adjust, call, deliver, dividend, split
from desk import CONTROL, at, run, wrong


def case(d):
    d.stocks(BEFORE, ELM=120)
    call(d, "ELM-C90", "ELM", 90, 30)
    d.open("A", 0, CUT_OFF, **{"ELM-C90": 10})
    assert dividend(d, "ELM", 12)
    if CONTROL:
        assert adjust(d, "ELM-C90", strike=78)
    assert split(d, "ELM", 2, 1, at(1, "13:30"))
    if not CONTROL:
        adjust(d, "ELM-C90", strike=78)
    if not d.see("A")["flags"]:
        deliver(d, "exercises", "A", "ELM-C90", 20)
        yield wrong(d.see("A"), 30000, "after the exercise")


run(case)
