"""One copy of a drop copy. A fill of 100 is corrected to 200 while its account is not yet defined (U), or the correction comes before the fill (E). A second correction
makes it 900. The node is killed, the venue logs on at another, and resends what that asks for, by the session rules. Right (fix-reports.md: only two copies or
senders raise this `conflict`): 900, with no flag. P has the plain order. In the control no node is killed. With --renumber, the venue instead starts a new
numbering and sends the day again, with PossDupFlag and the first times."""
import sys
import time
from venue import CONTROL, Cluster, Venue, check, day, fill, run, stamp, until

WHEN = f"75={day()}|60={stamp(-60)}|"


class Exact(Venue):
    """Keeps the very SendingTime that went out. With --earlier it keeps one that is 1 ms earlier, as Venue may by chance."""

    def encode(self, kind, body, number, sent=None, header=""):
        if not header and number in self.kept:
            sent = self.kept[number][2]
            if "--earlier" in sys.argv:
                time.sleep(0.001)
                sent = stamp()
        return super().encode(kind, body, number, sent, header)


def report(account, number):
    kind = f"150=G|19={account}-0|" if number else "150=F|"
    return fill(f"{account}-{number}", account, (100, 200, 900)[number], kind=kind, order=account, when=WHEN)


def main():
    with Cluster(accounts=("A", "E", "P")) as cluster:
        venue = Exact(cluster).log_on("a1")
        venue.send(fill("first", "A"))
        venue.settle()
        time.sleep(3)
        for account, number in (("P", 0), ("P", 1), ("U", 0), ("U", 1), ("E", 1)):
            venue.send(report(account, number))
        assert until(lambda: cluster.see("E").flagged, 5)
        cluster.accounts("U")
        for account, number in (("E", 0), ("P", 2), ("U", 2), ("E", 2)):
            venue.send(report(account, number))
        assert until(lambda: all(cluster.see(each).positions == {"IBM": 900} for each in "PUE"), 5)
        assert not any(cluster.see(each).flagged for each in "PUE")
        if "--renumber" in sys.argv:
            kept = list(venue.kept.values())
            venue.log_out()
            venue.log_on("b1", reset=True)
            for kind, body, sent in kept * (not CONTROL):
                with venue.lock:
                    venue.write(venue.encode(kind, body, venue.next, header=f"43=Y|122={sent}|"))
                    venue.next += 1
        elif not CONTROL:
            cluster.kill("a1")
            time.sleep(1)
            venue.log_on("b1")
        venue.settle()
        time.sleep(2)
        print("asked for", venue.requests, "rejects", venue.rejects())
        for seen in map(cluster.see, "PUE"):
            check(seen.positions == {"IBM": 900} and not seen.flagged, f"{seen} {seen.reasons}")


run(main)
