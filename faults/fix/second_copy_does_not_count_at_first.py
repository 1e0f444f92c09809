"""Two copies of a drop copy log on together, at a1 and c1, as at the start of a day. Half a second later a1 is paused for 6 s.
The copy at c1 is sound all the while, and each of its TestRequests is answered. Yet every account is flagged.
Right: no flag, as "copies at two sites outlast the loss of either". Cause: only the older connection counts, until its second probe is journaled.
--slow pauses nothing: the copies at a1 only answer their second probe late. That gives a brief gap.
In the control both copies have been on for 3 s before the fault. Several sessions are used, since either copy may be the older."""
import sys
import time
from venue import CONTROL, Cluster, Venue, check, fill, run, until

SENDERS = [f"V{i}" for i in range(4)]


def main():
    with Cluster({sender: f'source = "{sender}"' for sender in SENDERS + ["WARM"]}) as cluster:
        for node in ("a1", "c1"):
            warm = Venue(cluster, "WARM").log_on(node)
            warm.send(fill("W", "B"))
            warm.settle()
            assert warm.log_out()
        pairs = [(Venue(cluster, sender), Venue(cluster, sender)) for sender in SENDERS]
        for first, second in pairs:
            first.log_on("a1", wait=False)
            second.log_on("c1", wait=False)
        copies = [copy for pair in pairs for copy in pair]
        assert until(lambda: all(any(m["35"] == "1" for m in copy.heard) for copy in copies), 60)
        time.sleep(3 if CONTROL else 0.5)
        began, is_slow, late, flags, slowest = time.monotonic(), "--slow" in sys.argv, [], {}, 0
        if is_slow:
            for first, _ in pairs:
                first.hear = lambda message, first=first: late.append((first, message))
        else:
            cluster.pause("a1")
        for step in range(10**6):
            asked = time.monotonic()
            if asked - began > 6:
                break
            if is_slow and asked - began > 4.1:
                for first, _ in pairs:
                    first.hear = Venue.hear.__get__(first)
                while late:
                    Venue.hear(*late.pop(0))
            for i, pair in enumerate(pairs):
                body = fill(f"E{i}-{step}", "A", 1)
                for copy in pair:
                    copy.send(body)
            pairs[step % len(pairs)][1].settle()
            slowest = max(slowest, time.monotonic() - asked)
            for reason in cluster.ask("/v1/accounts/B")["reasons"]:
                if reason["flag"] == "incomplete":
                    flags.setdefault(reason.get("input"), []).append(round(time.monotonic() - began, 2))
        cluster.resume("a1")
        shown = {name: (times[0], times[-1]) for name, times in flags.items()}
        # On a machine so busy that c1 itself is late, a flag is right.
        check(
            not flags or slowest >= 2,
            f"c1 answered each TestRequest within {slowest:.2f} s. Flags, from and to: {shown}",
        )


run(main)
