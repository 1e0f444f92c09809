"""A settlement is loaded before a split that came earlier. Its price is for the new shares, and is paid on the old number.
The split is then `saved`, passes over what has been settled, and flags nobody. Every load exits with 0.

ELM splits 2 for 1, and A's 10 calls, which are 20, end at 15: equity 15,000. Right: 30,000.
OAK splits 2 for 1, and is bought for 62 in cash. B's 1,000 shares, which are 2,000, fetch 62,000. Right: 124,000.
Cause: Splits.family leaves out settled instruments, and an expiry has no time by which to place it.
The control loads the splits first."""
from chain import BEFORE, CUT_OFF, call, in_turn, settle, split
from desk import CONTROL, run, wrong


def case(d):
    d.stocks(BEFORE, ELM=120, OAK=120)
    call(d, "ELM-C90", "ELM", 90, 30)
    d.open("A", 0, CUT_OFF, **{"ELM-C90": 10})
    d.open("B", 0, CUT_OFF, OAK=1000)
    steps = [
        lambda: settle(d, "ELM-C90", 15),
        lambda: settle(d, "OAK", 62),
        lambda: split(d, "ELM", 2, 1),
        lambda: split(d, "OAK", 2, 1),
    ]
    in_turn(*(steps[::-1] if CONTROL else steps))
    yield wrong(d.see("A"), 30000, "the option")
    yield wrong(d.see("B"), 124000, "the cash merger")


run(case)
