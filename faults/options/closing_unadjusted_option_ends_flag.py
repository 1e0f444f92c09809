"""An option is flagged `unadjusted_option`, as its new terms have not come. An assignment or a closing fill is booked on the old terms,
and the flag ends with the holding. Nothing is flagged until the adjustment comes, and that is refused once the option has been settled.

A is short 10 calls at 90, and ELM pays 12, so the strike is 78. It is assigned at 90: equity 42,000 and no shortfall. Right: 30,000, short by 2,400.
B sells 10 calls at 20 after a split of 3 for 2, and gets 20,000. Right: 30,000, at the multiplier of 150.
Cause: Deliveries and Trades hold a row back only for an adjustment that has been sent, and the doubt flags only present holders.
The control loads the adjustments first."""
from chain import ACTION, AFTER, BEFORE, CUT_OFF, LATER, adjust, call, deliver, dividend, split
from desk import CONTROL, run, wrong


def case(d):
    d.stocks(BEFORE, ELM=120, OAK=120)
    call(d, "ELM-C90", "ELM", 90, 30)
    call(d, "OAK-C90", "OAK", 90, 30)
    d.open("A", 60000, CUT_OFF, **{"ELM-C90": -10})
    d.open("B", 0, CUT_OFF, **{"OAK-C90": 10})
    assert dividend(d, "ELM", 12) and split(d, "OAK", 3, 2)
    assert d.see("A")["flags"] and d.see("B")["flags"]
    if CONTROL:
        assert adjust(d, "ELM-C90", strike=78, effective=ACTION) and adjust(
            d, "OAK-C90", strike=60, multiplier=150, effective=ACTION
        )
    deliver(d, "assignments", "A", "ELM-C90", 10)
    yield wrong(d.see("A"), 30000, "after the assignment")
    d.post("marks", dict(instrument="OAK-C90", price="20", time=AFTER))
    d.post(
        "fills", dict(source="oms", sequence=1, account="B", instrument="OAK-C90", quantity=-10, price="20", time=LATER)
    )
    yield wrong(d.see("B"), 30000, "after the closing fill")


run(case)
