"""A stock splits 10 for 1, and goes ex a dividend of 0.50 a new share an hour later. The dividends file is loaded before the splits file.
The mark is lowered by 0.50 while it is still in the old shares, so the split makes that 0.05, and nine tenths of the dividend count twice until the next price.

1,000 shares at 500: equity 504,500 with no flag. Right: 500,000, as in the other order.
Cause: DividendPayer.around pays the dividends again after a late split, but does not lower the mark again.
The control loads the split first."""
from desk import CONTROL, at, run, wrong


def case(d):
    d.stocks(at(2, "21:00"), ELM=500)
    d.open("A", 0, at(3, "21:00"), ELM=1000)
    files = [
        ("dividends", "source,sequence,instrument,amount,ex_time\nactions,1,ELM,0.5,%s\n" % at(1, "14:30")),
        (
            "splits",
            "source,sequence,instrument,new_shares,old_shares,effective\nactions,2,ELM,10,1,%s\n" % at(1, "13:30"),
        ),
    ]
    for kind, text in reversed(files) if CONTROL else files:
        d.must(kind, text)
    yield wrong(d.see("A"), 500000, "after both files")


run(case)
