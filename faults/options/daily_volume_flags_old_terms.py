"""Each day's instruments file has the close, and a `liquid_quantity` that is the stock's rounded volume. On the fifth day a close comes round
again, beside a volume that it never stood with. No file was ever like this one, and the holders are flagged `old_terms`.
Right: an ordinary day raises no flag. In the control the fifth close is new."""
from chain import CUT_OFF
from desk import CONTROL, run

DAYS = [
    ("20.00", 50000),
    ("20.10", 60000),
    ("20.20", 50000),
    ("20.30", 70000),
    ("20.11" if CONTROL else "20.10", 50000),
]


def case(d):
    for n, row in enumerate(DAYS):
        d.load(
            "instruments", "instrument,kind,price,liquid_quantity,addon_rate,feed\nELM,stock,%s,%d,0.1,manual\n" % row
        )
        if n == 0:
            d.open("A", 1000, CUT_OFF, ELM=100)
    flags = d.see("A")["flags"]
    if flags:
        yield "five days' true files have flagged the account %s" % flags


run(case)
