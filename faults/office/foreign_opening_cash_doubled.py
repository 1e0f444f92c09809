"""Second-day.md says: "Open each foreign balance with one row of `cash` that has no `time`, before the account's first statement."
That row is dated when it is loaded. Any statement from before the load, such as the opening's own or the next day's, leaves it out as
"later", reports the whole balance as a break, and `--apply` books it again. Nothing is flagged.

An account opens as of three days ago with 100,000 of stock and a loan of EUR 50,000 at 1.10. Yesterday's statement says just the same.
After `reconcile --apply` it owes EUR 100,000: equity -10,000, in shortfall. Right: no break, equity 45,000, no shortfall.
A credit balance is doubled in the same way, and hides a shortfall.
Cause: Bookings posts the opening row at the present, and UndatedOpenings spares it from the flag for cash with no time.
The control opens the account with the same loan in dollars."""
from desk import CONTROL, at, run, wrong


def case(d):
    d.post("instruments", dict(instrument="EUR", kind="fx", price="1.10", feed="manual"))
    d.stocks(ELM=50)
    d.must("accounts", "account,cash\nA,%d\n" % (-55000 if CONTROL else 0), "--as-of", at(3, "21:00"))
    d.must("positions", "account,instrument,quantity\nA,ELM,2000\n", "--as-of", at(3, "21:00"))
    if not CONTROL:
        d.must("cash", "source,sequence,account,amount,currency\nopening,1,A,-50000,EUR\n")
    assert d.see("A")["equity"] == 45000
    d.apply(
        "account,instrument,quantity\nA,ELM,2000\n",
        "account,amount,currency\n" + ("A,-55000,USD\n" if CONTROL else "A,0,USD\nA,-50000,EUR\n"),
        at(1, "21:00"),
    )
    yield wrong(d.see("A"), 45000, "after a statement that agrees")


run(case)
