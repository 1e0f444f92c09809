"""An account is long a future in one book and short as many in another, so a statement with no `book` column has no row for it.
`reconcile` then leaves each lot at the price at which it is carried. Those differ, so it finds a cash break that does not exist, and `--apply` books it.

Opened long 30 GOLD at 1,990 with cash of 100,000; sold 30 at 2,010 in the book `hedge`. The statement has cash of 160,000, which is right.
`reconcile` says booked 130,000, and `--apply` adds 30,000: equity 190,000 with no flag. Right: no break, equity 160,000.
Cause: Comparison carries the lots to one price only if the statement gives a price or the quantities differ.
The control sells in the same book."""
from desk import CONTROL, at, run, wrong


def case(d):
    d.post(
        "instruments",
        dict(instrument="GOLD", kind="future", price="2000", multiplier=100, contract_margin="10000", feed="manual"),
    )
    d.open("A", 100000, at(3, "21:00"))
    d.must("positions", "account,instrument,quantity,price\nA,GOLD,30,1990\n", "--as-of", at(3, "21:00"))
    d.must(
        "fills",
        "source,sequence,account,book,instrument,quantity,price,time\noms,1,A,%s,GOLD,-30,2010,%s\n"
        % ("" if CONTROL else "hedge", at(2, "15:00")),
    )
    assert d.see("A")["equity"] == 160000
    d.apply("account,instrument,quantity,price\n", "account,amount\nA,160000\n", at(2, "21:00"))
    yield wrong(d.see("A"), 160000, "after a statement that agrees")


run(case)
