"""The expiries file comes before the adjustments file. An option that is flagged `unadjusted_option` is settled on its old
multiplier, and that ends the flag. The adjustment is then refused, as the option has been settled, and nobody is flagged.

After a split of 3 for 2, a short of 10 calls is settled at 20. It pays 20,000, and equity is 80,000 for good. Right: 30,000 at the multiplier of 150, and 70,000.
Cause: Actions settles a doubted option and ends its doubt; OptionAdjuster refuses the terms and raises none.
The control loads the adjustment first."""
from chain import ACTION, BEFORE, CUT_OFF, adjust, call, in_turn, settle, split
from desk import CONTROL, run, wrong


def case(d):
    d.stocks(BEFORE, ELM=120)
    call(d, "ELM-C90", "ELM", 90, 30)
    d.open("A", 100000, CUT_OFF, **{"ELM-C90": -10})
    assert split(d, "ELM", 3, 2)
    steps = [
        lambda: settle(d, "ELM-C90", 20),
        lambda: adjust(d, "ELM-C90", strike=60, multiplier=150, effective=ACTION),
    ]
    in_turn(*(steps[::-1] if CONTROL else steps))
    yield wrong(d.see("A"), 70000, "after both files")


run(case)
