"""A statement is cut at the close and loaded with its date alone, which means the end of that day. A split of that evening is passed over.
Right: 1,250 shares, or a flag. The control gives the time of the close."""
from chain import BEFORE, split
from desk import CONTROL, at, day, run, wrong


def case(d):
    d.stocks(BEFORE, ELM=100)
    cut_off = at(2, "21:00") if CONTROL else day(2)
    d.must("accounts", "account,cash\nA,1000\n", "--as-of", cut_off)
    d.must("positions", "account,instrument,quantity\nA,ELM,1000\n", "--as-of", cut_off)
    assert split(d, "ELM", 5, 4, at(2, "23:00"))
    yield wrong(d.see("A"), 101000, "after the split", {"ELM": 1250})


run(case)
