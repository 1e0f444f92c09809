"""A spread's summaries have a commission and no leg prices. One leg of the second fill is matched against two resting orders, so it comes as two reports, 4 and 6.
The spare report takes the next summary's commission, and shifts that leg's places. A: the third fill is busted whole. Its commission of 40 is not given back, and the account is flagged
(8f1009dd: the same figure, with no flag). B: one leg each of two later, equal fills is busted, and a whole commission is given back with no flag.
Right (fix-reports.md, Charges): A has 99,970 and no flag, and B is flagged. In the control that leg is one report."""
import time
from datetime import datetime, timedelta, timezone
from venue import CONTROL, Cluster, Venue, check, day, fill, run

START = datetime.now(timezone.utc).replace(microsecond=0) - timedelta(seconds=120)
LEGS = "555=2|600=IBM|624=1|623=1|600=MSFT|624=2|623=1|"


def when(ms):
    return f"75={day()}|60={(START + timedelta(milliseconds=ms)).strftime('%Y%m%d-%H:%M:%S.%f')[:-3]}|"


def summary(account, name, ms, size, commission):
    tail = f"442=3|12={commission}|13=3|{LEGS}"
    return fill(account + name, account, size, 0, "55=SPR|167=MLEG|", order=account, when=when(ms), tail=tail)


def leg(account, name, ms, size, bust=False):
    what, side = ("55=IBM|", 1) if name[0] == "I" else ("55=MSFT|", 2)
    exec_id, kind = (f"{account}{name}X", f"150=H|19={account}{name}|") if bust else (account + name, "150=F|")
    return fill(exec_id, account, size, 50, what, side, kind, account, when(ms), "442=2|")


def main():
    with Cluster() as cluster:
        venue = Venue(cluster).log_on()
        for account, count, busts in (("A", 3, ("I3", "M3")), ("B", 4, ("I3", "M4"))):
            for n in range(1, count + 1):
                ms = 200 * n if account == "A" else 0
                venue.send(summary(account, f"S{n}", ms, 10, 5 * 2**n))
                for part, size in enumerate((4, 6) if n == 2 and not CONTROL else (10,)):
                    venue.send(leg(account, f"I{n}" + "b" * part, ms, size))
                venue.send(leg(account, f"M{n}", ms, 10))
            for name in busts:
                venue.send(leg(account, name, 9000, 10, bust=True))
        venue.settle()
        time.sleep(0.3)
        assert not venue.rejects()
        check(not (seen := cluster.see("A")).flagged and seen.equity == "99970.00", f"a whole fill is busted: {seen}")
        check((seen := cluster.see("B")).flagged, f"one leg each of two fills is busted: {seen}")


run(main)
