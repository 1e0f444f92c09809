"""A stock at 46 is merged into one at 50 at a ratio of 0.92. The change of symbol comes without the ratio, and is booked one for one.
Right: equity 46,000, by a refusal, or a flag. The control sends the ratio first."""
from chain import BEFORE, CUT_OFF, split
from desk import CONTROL, run, wrong


def case(d):
    d.stocks(BEFORE, ELM=46, OAK=50)
    d.open("A", 0, CUT_OFF, ELM=1000)
    if CONTROL:
        assert split(d, "ELM", 92, 100)
    d.load("symbol-changes", "instrument,new_symbol\nELM,OAK\n")
    yield wrong(d.see("A"), 46000, "after the merger")


run(case)
