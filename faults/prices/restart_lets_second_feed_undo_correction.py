"""A node's restart lets a second feed's old tick undo the first feed's correction, for good and with no flag.

ELM's own feed prints 100, and a backup feed carries the same print with the same time. The own feed corrects it to 90, which every site takes. No copy
loses anything, and no feed says anything new. Then one node restarts, and both feeds send it their images. The mark goes back to 100 at every site.
Promises: docs/prices.md (a feed's last tick for a time "is a correction and wins"; a later date wins "whichever feed or site it came from"), F7, B1.
Cause: FeedIntake.withCorrectionsDated takes a first image's other price for a correction of the journal's, whichever feed that came from, and
Disputes.answer asks only the peers' copies of the same feed. They have not seen the backup take 100 back, so nobody objects. The last image wins.
In the same way the lower of two feeds' prices for one time replaces the higher.
--control: no node restarts. Both feeds send their images again all the same."""
import time
from pricerig import CONTROL, Cluster, Feed, flagged, run, show


def case():
    with Cluster() as c:
        c.post(
            "instruments",
            dict(instrument="ELM", kind="stock", price="100", feed="main"),
            dict(instrument="OAK", kind="stock", price="100", feed="backup"),
        )
        c.account("A", "-70000", ELM=1000)
        when = round(time.time() - 5, 3)
        main, backup = dict(ELM=("100", when)), dict(ELM=("100", when), OAK=("100", when))
        mains = {n: Feed(c, n, lambda _: dict(main)) for n in c.names}
        backups = {n: Feed(c, n, lambda _: backup, "backup") for n in c.names}
        time.sleep(2)
        main["ELM"] = ("90", when)
        time.sleep(2)
        before = c.calmest("A", seconds=10)
        assert before["equity"] == "20000.00" and not flagged(before), show(before)
        mains["c1"].on = backups["c1"].on = False
        if not CONTROL:
            c.stop("c1")
            c.start("c1")
            c.ready("c1")
        time.sleep(0.5)
        Feed(c, "c1", lambda _: dict(main))
        time.sleep(1)
        Feed(c, "c1", lambda _: backup, "backup")
        time.sleep(3)
        after = c.calmest("A", seconds=10)
        assert not flagged(after) or after["incomplete"], "the machine is too busy: " + show(after)
        return after["equity"] != "20000.00" and not flagged(after), "before: %s; after: %s" % (
            show(before),
            show(after),
        )


run(case)
