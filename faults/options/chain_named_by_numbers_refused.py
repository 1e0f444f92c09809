"""An index's monthly options are named by a vendor's numeric ids, and are all of one series. Every call after the first is refused
as perhaps of a second series, so its positions wait. Right: an ordinary file loads (csv.md refuses only names whose first words
differ, and these have none). The control's names have a word."""
import datetime

from chain import CUT_OFF
from desk import CONTROL, NOW, run

MONTH = (NOW.date().replace(day=1) + datetime.timedelta(days=70)).replace(day=15)
THIRD_FRIDAY = MONTH + datetime.timedelta(days=(4 - MONTH.weekday()) % 7)
NAMES = [("DAX" if CONTROL else "") + str(70012345 + n) for n in range(3)]


def case(d):
    rows = "".join(
        "%s,call,100,DAX,%d,%s,manual\n" % (name, 18000 + 100 * n, THIRD_FRIDAY) for n, name in enumerate(NAMES)
    )
    d.load("instruments", "instrument,kind,price,underlying,strike,expiry,feed\nDAX,index,18000,,,,manual\n" + rows)
    d.open("A", 100000, CUT_OFF, **{name: 1 for name in NAMES})
    seen = d.see("A")
    if len(seen["held"]) != len(NAMES) or seen["flags"]:
        yield "of three calls of one series the account holds %d, with the flags %s" % (
            len(seen["held"]),
            seen["flags"],
        )


run(case)
