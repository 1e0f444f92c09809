"""Shard 2 is recovered from a backup, by the runbook, and every source sends its fills again. A number that shard 1 saved after the backup is then
used again for an account in shard 2 (a file loaded again with the account put right). It is `saved` in both, and neither is flagged. Right: `conflict`, or `booked_twice`.
Cause: shard 2 lost what it had heard, shard 1 dropped those rows of its NumberLog once they were heard, and a `duplicate` is not logged again.
The control takes the backup after the fill."""
import time
from oprig import CONTROL, Cluster, fills, run, say
from two_shards import NAMES, by_shard, dismiss_recovery, see, send


def case():
    with Cluster(2) as c:
        c.up().book(NAMES)
        of = by_shard(c)
        one, two = of[1], of[2]
        backup = c.top + "/backup"
        if not CONTROL:
            c.must("backup", "a2", backup)
        first, other = fills(1, 1, one, quantity=1000), fills(2, 1, two)
        assert send(c, first + other) == {"saved": 2}
        time.sleep(2)
        if CONTROL:
            c.must("backup", "a2", backup)
        c.recover_from("a2", backup)
        say("sent again:", send(c, first + other))
        dismiss_recovery(c)
        time.sleep(2)
        before = see(c, one), see(c, two)
        assert before == ((1000, []), (1, [])), before
        outcome = send(c, [dict(first[0], account=two)], "c1")
        time.sleep(3)
        after = see(c, one), see(c, two)
        return "saved" in outcome and not (
            after[0][1] and after[1][1]
        ), "the reused number is %s; holdings and reasons: %s" % (outcome, after)


run(case)
