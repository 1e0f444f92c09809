"""An opening with no cut-off already has the shares of a split of 5 for 4. The split is then loaded with no time, and converts them again.
Right: 1,250 shares, or a flag. The control gives the split its time."""
from chain import ACTION, CLOSE, split
from desk import CONTROL, iso, run, wrong


def case(d):
    d.stocks(CLOSE, ELM=80)
    d.must("accounts", "account,cash\nA,0\n")
    d.must("positions", "account,instrument,quantity\nA,ELM,1250\n")
    split(d, "ELM", 5, 4, ACTION if CONTROL else "")
    d.post("marks", dict(instrument="ELM", price="80", time=iso()))
    yield wrong(d.see("A"), 100000, "after the split", {"ELM": 1250})


run(case)
