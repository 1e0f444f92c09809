"""A fill at the price of its own time is loaded after the stock has more than doubled, and is flagged as a misprint.
Right: no flag. The control's stock has not moved."""
from chain import BEFORE, CLOSE, CUT_OFF
from desk import CONTROL, run


def case(d):
    d.stocks(BEFORE, ELM=10)
    d.open("A", 100000, CUT_OFF)
    if not CONTROL:
        d.post("marks", dict(instrument="ELM", price="25", time=CLOSE))
        d.cli("confirm", "ELM", "--reason", "a takeover")
    d.post(
        "fills", dict(source="oms", sequence=1, account="A", instrument="ELM", quantity=100, price="10", time=BEFORE)
    )
    if flags := d.see("A")["flags"]:
        yield "a sound account is flagged %s" % flags


run(case)
