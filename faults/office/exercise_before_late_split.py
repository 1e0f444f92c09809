"""A stock splits 2 for 1. The holder of 4 calls at 40, which are now 8 at 20, exercises 4 that evening. The exercises file is loaded
before the splits file. The exercise buys its 400 shares at the old strike, and the split, when it comes, neither puts that right nor flags it.

With the stock at 25 and the calls at 5.25: equity 96,100 with no flag. Right: 104,100, as 400 shares cost 8,000 and not 16,000.
A late adjustment flags such an account `late_split`. A late split does not.
Cause: Deliveries books by the terms known then; Converter rebooks the two legs unchanged, and Splits.convertFamily raises no doubt.
The control loads the split first."""
from desk import CONTROL, at, day, run, wrong


def case(d):
    d.stocks(ELM=50)
    d.post(
        "instruments",
        dict(
            instrument="ELM-C40",
            kind="call",
            underlying="ELM",
            strike="40",
            price="10.5",
            expiry=day(-30),
            feed="manual",
        ),
    )
    d.post(
        "marks",
        dict(instrument="ELM", price="50", time=at(2, "21:00")),
        dict(instrument="ELM-C40", price="10.5", time=at(2, "21:00")),
    )
    d.open("A", 100000, at(3, "21:00"), **{"ELM-C40": 4})
    files = [
        ("exercises", "source,sequence,account,instrument,quantity,time\nclearing,1,A,ELM-C40,4,%s\n" % at(1, "22:00")),
        (
            "splits",
            "source,sequence,instrument,new_shares,old_shares,effective\nactions,1,ELM,2,1,%s\n" % at(1, "14:30"),
        ),
    ]
    for kind, text in reversed(files) if CONTROL else files:
        d.must(kind, text)
    d.must("prices", "instrument,price,time\nELM,25,{0}\nELM-C40,5.25,{0}\n".format(at(1, "21:00")))
    yield wrong(d.see("A"), 104100, "after the split", {"ELM": 400, "ELM-C40": 4})


run(case)
