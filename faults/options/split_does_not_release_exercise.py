"""A row for more contracts than are held "is booked when the position comes". When a late split brings the position, it goes on waiting.

A holds 10 calls, and exercises the 20 that they have become. Five seconds after the split is loaded it holds 20 calls, with a requirement of 20,000,
and is flagged `suspense`. Right: 2,000 shares, a requirement of 30,000, a shortfall of 10,000 and no flag.
Cause: HoldingChecks.ask looks again only at the accounts that an input names. The control loads the split first."""
import time
from chain import BEFORE, CUT_OFF, call, deliver, in_turn, split
from desk import CONTROL, run


def case(d):
    d.stocks(BEFORE, ELM=120)
    call(d, "ELM-C100", "ELM", 100, 20)
    d.open("A", 0, CUT_OFF, **{"ELM-C100": 10})
    steps = [lambda: deliver(d, "exercises", "A", "ELM-C100", 20), lambda: split(d, "ELM", 2, 1)]
    in_turn(*(steps[::-1] if CONTROL else steps))
    time.sleep(5)
    seen = d.see("A")
    if seen["held"] != {"ELM": 2000} and (seen["flags"] in ([], ["suspense"])):
        yield "the exercise is not booked, although the contracts are held"


run(case)
