"""A future falls 6% in a day, and the exchange raises its margin by a tenth, as it does on such days. Yesterday's instruments file is then loaded
by mistake. The old margin is back with no flag, and a shortfall is gone. Right (B1): the new margin, or a flag. In the control the future falls 1%."""
from chain import CUT_OFF
from desk import CONTROL, run

HEADER = "instrument,kind,price,multiplier,contract_margin,feed\n"
PRICE = "4950" if CONTROL else "4700"


def case(d):
    yesterday = HEADER + "ES,future,5000,50,12000,manual\n"
    d.must("instruments", yesterday)
    d.must("instruments", HEADER + "ES,future,%s,50,13200,manual\n" % PRICE)
    d.post("marks", dict(instrument="ES", price=PRICE))
    d.open("A", 125000, CUT_OFF)
    d.post("positions", dict(account="A", instrument="ES", quantity=10, price=PRICE, as_of=CUT_OFF))
    before = d.see("A")
    d.load("instruments", yesterday)
    after = d.see("A")
    if not after["flags"] and after["requirement"] != before["requirement"]:
        yield "requirement %s for %s and shortfall %s for %s, with no flag" % (
            after["requirement"],
            before["requirement"],
            after["shortfall"],
            before["shortfall"],
        )


run(case)
