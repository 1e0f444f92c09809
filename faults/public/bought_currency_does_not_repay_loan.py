"""An account owes EUR 1,000,000 and buys EUR 1,000,000 by a fill, so it has no euros either way. The fill is kept as a
position, apart from the cash, and each is charged 2.5%. Closing the risk doubles the requirement, from 31,250 to 62,500.
Right: a requirement of 0, and no breaks against a statement with no euros. It shows a shortfall of 12,500 with no flag, and 2 breaks.
--control books the same exchange as two cash movements.
Cause: a fill in an `fx` makes a lot, which Rules charges by itself, and which Comparison compares as a holding."""
from pubrig import CONTROL, at, run, wrong


def case(c):
    def cash(amount, currency, clock):
        c.post(
            "cash",
            dict(
                source="bank",
                sequence=c.number(),
                account="A",
                amount=str(amount),
                currency=currency,
                time=at(3, clock),
            ),
        )

    c.define("EUR", "1.25", kind="fx")
    c.open("A", 1300000, at(6, "22:00"))
    cash(-1000000, "EUR", "10:00")
    assert c.see("A")["requirement"] == 31250
    if CONTROL:
        cash(1000000, "EUR", "11:00")
        cash(-1250000, "USD", "11:00")
    else:
        c.fill("A", "EUR", 1000000, "1.25", at(3, "11:00"))
    seen = c.see("A")
    code, _ = c.cli(
        "reconcile", c.file("account,instrument,quantity\n"), "--cash", c.file("account,amount,currency\nA,50000,USD\n")
    )
    return [
        wrong(seen, "with no euros either way", equity=50000, requirement=0, shortfall=0),
        code and "a right statement has breaks",
    ]


run(case)
