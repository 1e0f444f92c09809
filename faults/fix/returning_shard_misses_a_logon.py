"""A venue that had logged out logs on at a1 while shard 2 is down, and trades for an account of shard 2. Shard 2 starts again over 6 s later.
Right (X16): each fresh answer for that account has the fills, or is flagged. In the control the venue logs on before shard 2 goes down.
With --pause, a1 is also paused while shard 2 starts."""
import sys
import threading
import time
import json
from venue import CONTROL, Cluster, Venue, check, fill, run


def main():
    names = [f"A{i}" for i in range(8)]
    with Cluster(shards=2, accounts=names) as cluster:
        account = next(a for a in names if cluster.ask(f"/v1/accounts/{a}")["shard"] == 2)
        venue = Venue(cluster).log_on("a1")
        venue.send(fill("E", account))
        venue.settle()
        assert venue.log_out()
        if CONTROL:
            venue.log_on("a1").settle()
        for name in ("a2", "b2", "c2"):
            cluster.kill(name)
        if not CONTROL:
            venue.log_on("a1")
        for i in range(10):
            venue.send(fill(f"E{i}", account, price=40))
        time.sleep(6)
        if "--pause" in sys.argv:
            cluster.pause("a1")
        for name in ("a2", "b2", "c2"):
            cluster.start(name)
        seen, end = [], time.monotonic() + 40

        def watch(node):
            while time.monotonic() < min(end, seen[0][0] + 6 if seen else end):
                status, text = cluster.call(f"/v1/accounts/{account}", node=node)
                if status == 200:
                    seen.append((time.monotonic(), json.loads(text)))
                time.sleep(0.01)

        watchers = [threading.Thread(target=watch, args=(node,)) for node in ("a2", "b2", "c2", "c1")]
        [each.start() for each in watchers]
        [each.join() for each in watchers]
        cluster.resume("a1")
        assert seen, "shard 2 never answered"
        wrong = [(t, a) for t, a in seen if float(a["equity"]) != 110000 and not a["stale"] and not a["incomplete"]]
        span = f", for {wrong[-1][0] - wrong[0][0]:.2f} s: {wrong[0][1]}" if wrong else ""
        check(not wrong, f"{len(wrong)} of {len(seen)} answers lack fills of over 6 s ago, fresh and unflagged{span}")


run(main)
