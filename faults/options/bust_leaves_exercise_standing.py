"""An exercise is checked against the holding only when it is booked. If the purchase is busted afterwards, the exercise stands, and
the account is short calls that it never wrote, with shares that it has no right to. In the other order the exercise waits, and the account is flagged.

A buys 10 calls and exercises them, and the purchase is busted. It holds 1,000 ELM and -10 calls, with no flag. Right: nothing, or a flag.
Cause: Bookings.reverse never looks at deliveries that were booked since the trade. The control loads the bust first."""
from chain import AFTER, BEFORE, CUT_OFF, call, deliver, in_turn
from desk import CONTROL, run, wrong


def case(d):
    d.stocks(BEFORE, ELM=120)
    call(d, "ELM-C100", "ELM", 100, 20)
    d.open("A", 20000, CUT_OFF)
    trade = dict(source="oms", account="A", instrument="ELM-C100", quantity=10, price="20")
    d.post("fills", dict(trade, sequence=1, time=AFTER))
    steps = [
        lambda: deliver(d, "exercises", "A", "ELM-C100", 10),
        lambda: d.post("busts", dict(trade, sequence=2, fill_sequence=1, fill_time=AFTER)) or True,
    ]
    in_turn(*(steps[::-1] if CONTROL else steps))
    yield wrong(d.see("A"), 20000, "after the bust", {})


run(case)
