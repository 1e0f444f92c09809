"""The day's security master has defined a stock's new symbol, with only a kind and a price, before its change of symbol comes. The stock keeps its class, group and offset,
so no figure moves. Yet the holders of every other stock of its class are flagged `old_terms`, and the right files, loaded again and on the next day, do not end that.
Right (csv.md, Changing terms): the flag ends "by loading the right file"; before 962fcbbb there was none. In the control the change comes before the master."""
from desk import CONTROL, at, run

RISK = {"class": "NDX", "group": "BROAD", "offset": "0.5"}
MASTER = "instrument,kind,price,feed\nNDX,index,500,manual\n%s,stock,%d,manual\nOTHER,stock,100,manual\n"
CHANGE = "instrument,new_symbol\nFB,META\n"


def case(d):
    d.must("instruments", MASTER % ("FB", 100))
    d.post("instruments", dict(RISK, instrument="FB"), dict(RISK, instrument="OTHER"))
    d.open("BYSTANDER", 10000, at(1, "00:30"), OTHER=100)
    before = d.see("BYSTANDER")
    assert not before["flags"]
    if CONTROL:
        d.must("symbol-changes", CHANGE)
    d.must("instruments", MASTER % ("META", 100))
    d.must("symbol-changes", CHANGE)
    for price in 100, 101:
        d.must("instruments", MASTER % ("META", price))
        assert d.call("/v1/instruments", [dict(RISK, instrument="META")])[0] == 200
    seen = d.see("BYSTANDER")
    d.cli("doubts")
    if seen["flags"]:
        yield "a holder of another stock is flagged %s after the right files, and no term has changed" % seen["flags"]


run(case)
