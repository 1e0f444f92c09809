"""A dividend that a statement's cash still lacks must stay in the account. But any cash movement of the same amount is taken
for its payment. The next statement, which has the wire and still lacks the dividend, then books the dividend out. Nothing is flagged.

Short 20,000 shares with a dividend of 0.50, so the account owes 10,000. The client also withdraws 10,000.
After `--apply`: equity 300,000 and no flag. Right: 290,000.
Cause: Bookings sends AccrualPaid for every cash movement, and LotHistory matches it by amount alone.
The control withdraws 9,000."""
from desk import CONTROL, at, run, wrong


def case(d):
    wire = 9000 if CONTROL else 10000
    d.stocks(at(3, "21:00"), ELM=50)
    d.open("A", 1300000 + wire - 10000, at(3, "21:00"), ELM=-20000)
    d.post("dividends", dict(source="actions", sequence=1, instrument="ELM", amount="0.5", ex_time=at(2, "14:30")))
    d.post("cash", dict(source="bank", sequence=1, account="A", amount=-wire, time=at(2, "18:00")))
    assert d.see("A")["equity"] == 290000
    d.apply("account,instrument,quantity\nA,ELM,-20000\n", "account,amount\nA,1290000\n", at(2, "21:00"))
    yield wrong(d.see("A"), 290000, "after a statement that lacks only the dividend")


run(case)
