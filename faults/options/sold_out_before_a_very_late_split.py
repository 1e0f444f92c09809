"""A split is loaded after more than 524,288 later fills. An account that had 1,000 old shares has sold 1,000 new ones, so it seems to have sold out, and is not flagged.
Right: it holds 250 and has 100,000, or is flagged. The control has few fills in between."""
from chain import AFTER, BEFORE, CUT_OFF, LATER, split
from desk import CONTROL, run, wrong


def case(d):
    d.stocks(BEFORE, ELM=100, OAK=10)
    d.open("A", 0, CUT_OFF, ELM=1000)
    d.open("B", 0, CUT_OFF)
    d.post(
        "fills", dict(source="oms", sequence=1, account="A", instrument="ELM", quantity=-1000, price="80", time=AFTER)
    )
    rows = "".join(
        "bulk,%d,B,OAK,%d,10,%s\n" % (i, 1 if i % 2 else -1, LATER) for i in range(10 if CONTROL else 540000)
    )
    d.must("fills", "source,sequence,account,instrument,quantity,price,time\n" + rows)
    assert split(d, "ELM", 5, 4)
    yield wrong(d.see("A"), 100000, "after the split", {"ELM": 250})


run(case)
