"""A dividend is loaded after a stock merger, with an ex time from before it. It is paid on the merged holdings, so to accounts that did not hold
that stock at the ex time, and on the wrong quantity. Nothing is flagged.

T holds 100,000 TARGET, which become 50,000 BUYER. B holds 100,000 BUYER. Before the merger BUYER paid 1.00, and TARGET 0.20.
BUYER's dividend also pays T 50,000. TARGET's pays T 10,000 for 20,000, and pays B 20,000.
Equity: T 2,560,000 and B 5,120,000. Right: 2,520,000 and 5,100,000, or a refusal, or a flag.
Cause: DividendPayer.take resolves either name to the buyer, and pay() takes what is held now less the fills since, which knows of no merger.
The control loads the dividends before the merger."""
from desk import CONTROL, at, run, wrong


def case(d):
    d.stocks(at(2, "21:00"), TARGET=25, BUYER=50)
    d.open("T", 0, at(3, "21:00"), TARGET=100000)
    d.open("B", 0, at(3, "21:00"), BUYER=100000)
    dividends = lambda: [
        d.load("dividends", "source,sequence,instrument,amount,ex_time\nactions,%s,%s\n" % (row, at(2, "14:30")))[0]
        == 0
        for row in ("1,BUYER,1", "2,TARGET,0.2")
    ]
    if CONTROL:
        taken = dividends()
    d.must(
        "splits",
        "source,sequence,instrument,new_shares,old_shares,effective\nactions,3,TARGET,1,2,%s\n" % at(1, "14:30"),
    )
    d.must("symbol-changes", "instrument,new_symbol\nTARGET,BUYER\n")
    if not CONTROL:
        taken = dividends()
    yield wrong(d.see("T"), 2500000 + 20000 * taken[1], "the target's holder")
    yield wrong(d.see("B"), 5000000 + 100000 * taken[0], "the buyer's holder")


run(case)
