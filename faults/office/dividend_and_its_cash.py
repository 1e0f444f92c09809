"""A dividend is booked at its ex time. On the pay date the bank's file of cash has the payment, and it is booked again.
The shard sees that it is the same money, as it ends the dividend's accrual, but it flags nothing.

20,000 shares, a dividend of 1 and a loan of 760,000: equity 260,000 and no shortfall. Right: 240,000, short by 5,000; or a flag.
Cause: Bookings books the cash, and LotHistory only ends the accrual.
The control leaves the payment out."""
from desk import CONTROL, at, run, wrong


def case(d):
    d.stocks(at(3, "21:00"), ELM=50)
    d.open("A", -760000, at(3, "21:00"), ELM=20000)
    d.must("dividends", "source,sequence,instrument,amount,ex_time\nactions,1,ELM,1,%s\n" % at(2, "14:30"))
    if not CONTROL:
        d.load("cash", "source,sequence,account,amount,time\nbank,1,A,20000,%s\n" % at(1, "15:00"))
    yield wrong(d.see("A"), 240000, "after the pay date")


run(case)
