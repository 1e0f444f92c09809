"""Whether an option that is settled at 0 was in the money is judged once, by the mark at the load. If the expiries file comes before the file
of that day's closes, its holders are never flagged, although the close is dated before the settlement was loaded.

ELM is priced by hand at 99, and closes at 110. A is short 100 calls at 100, which will be assigned. Equity is 50,000 with no requirement and no flag.
Right: flagged `awaited_delivery`; with the assignment, equity is -50,000.
Cause: Actions asks Lapses.isDoubtful only then, and no later price from before that moment asks again.
The control loads the closes first."""
from chain import BEFORE, CLOSE, CUT_OFF, call, in_turn, settle
from desk import CONTROL, day, run, wrong


def case(d):
    d.stocks(BEFORE, ELM=99)
    call(d, "ELM-C100", "ELM", 100, 1)
    d.open("A", 50000, CUT_OFF, **{"ELM-C100": -100})
    d.post("instruments", dict(instrument="ELM-C100", expiry=day(1)))
    steps = [
        lambda: settle(d, "ELM-C100", 0),
        lambda: d.load("prices", "instrument,price,time\nELM,110,%s\n" % CLOSE)[0] == 0,
    ]
    in_turn(*(steps[::-1] if CONTROL else steps))
    yield wrong(d.see("A"), -50000, "after both files")


run(case)
