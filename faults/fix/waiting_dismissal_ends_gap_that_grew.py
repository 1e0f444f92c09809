"""A dismissal that waits for a shard that is down writes off fills that went missing after it was given.

A venue drops with nothing missing, which opens its gap in both shards. Shard 2 goes down, and the gap is dismissed: that waits in shard 1's outbox.
The venue logs on again, and drops again with a fill of 900 for an account of shard 2 unsent. Shard 1 opens a new gap. Shard 2 returns
while shard 1's leader and one follower are paused, so it hears of the second connection before the dismissal. Its account then lacks the fill with no flag.
Without that pause the dismissal came first in both runs, and the flag stayed.
Promises: docs/doubts.md ("A dismissal that is held up does not end a gap that opened after it was given"), X16, H2.
Cause: to shard 2 the first gap never closed, so Gaps.dismiss finds it older than the dismissal, and Session.dismiss writes off every connection that
it knows when the dismissal arrives, also one that began after it was given.
--control: the gap is dismissed before shard 2 goes down."""
import re
import time
from venue import CONTROL, Cluster, Venue, fill, run, until

NAMES = ["FUND%d" % i for i in range(12)]
WORD = dict(gap="VENUE", operator="ops", reason="the venue's file agrees")
SECOND = ("a2", "b2", "c2")


def main():
    with Cluster(shards=2, accounts=NAMES) as cluster:
        of = {cluster.ask("/v1/accounts/" + name)["shard"]: name for name in NAMES}
        flagged = lambda shard: any("VENUE" in reason for reason in cluster.see(of[shard], "a1").reasons)
        venue = Venue(cluster).log_on()
        venue.send(fill("E1", of[2]))
        venue.settle()
        time.sleep(1.5)
        venue.drop()
        assert until(lambda: flagged(1) and flagged(2), 20), "no first gap"
        if CONTROL:
            cluster.ask("/v1/dismissals", [WORD], "a1")
        for name in SECOND:
            cluster.kill(name)
        if not CONTROL:
            print("the dismissal:", cluster.call("/v1/dismissals", [WORD], "a1"))
        assert until(lambda: not flagged(1), 10), "the dismissal ended nothing: %s" % cluster.see(of[1], "a1")
        time.sleep(1)

        leads = lambda name: re.search(r"(?m)^shortfall_leader(\{.*\})? 1", cluster.call("/metrics", node=name)[1])
        holder = "b1" if leads("a1") else "a1"
        others = [name for name in ("a1", "b1", "c1") if name != holder]
        count = len(venue.heard)
        venue.log_on(holder, wait=False)
        assert until(lambda: any(m["35"] == "A" for m in venue.heard[count:]) or venue.socket is None, 20), "no Logon"
        assert venue.socket is not None, "the Logon was refused"
        time.sleep(1.5)
        venue.send(fill("E2", of[2], 900), lost=True)
        venue.drop()
        assert until(lambda: flagged(1), 20), "no second gap"
        for name in others:
            cluster.pause(name)
        for name in SECOND:
            cluster.start(name)
        for name in SECOND:
            cluster.ready(name)
        time.sleep(3)
        for name in others:
            cluster.resume(name)
        time.sleep(10)
        assert flagged(1), "shard 1's gap has ended"
        cluster.expect(of[2], {"IBM": 1000}, "10 s after shard 2 returned", "a1")


run(main)
