"""An opening position waits in suspense, as its symbol is spelt otherwise (BRK/B for BRK.B). The evening's statement is applied,
and books the holding as a break. Then the operator adds the alias, as the manual advises. The opening leaves suspense, lands on top of the
statement's holding, and the account's only flag ends.

The account holds 2,000 with equity of 60,000 and no flag. Right: 1,000, equity 10,000 and a shortfall of 2,500; or the row goes on waiting.
A waiting fill in the same place is held back by the cut-off. An opening is not.
Cause: Openings.place never asks whether a statement has covered the account since the row came.
The control adds the alias before the statement."""
from desk import CONTROL, at, run, wrong


def case(d):
    d.stocks(**{"BRK.B": 50})
    d.open("A", -40000, at(3, "21:00"))
    d.must("positions", "account,instrument,quantity\nA,BRK/B,1000\n", "--as-of", at(3, "21:00"))
    alias = lambda: d.load("aliases", "instrument,alias\nBRK.B,BRK/B\n")
    if CONTROL:
        alias()
    d.apply("account,instrument,quantity\nA,BRK.B,1000\n", "account,amount\nA,-40000\n", at(2, "21:00"))
    d.see("A")
    if not CONTROL:
        alias()
    yield wrong(d.see("A"), 10000, "after the alias", {"BRK.B": 1000})


run(case)
