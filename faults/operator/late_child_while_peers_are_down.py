"""A shard whose three nodes run, and which has lost nothing, answers.
After a reshard a2 and b2 serve, and c2 has never started. Shard 1 is recovered from a backup from before the reshard, and forks again. c2 first starts
while its peers are stopped, and takes that second fork. All three then dispute each other. Right: shard 2 answers within 40 s.
Cause: c2 sees just what it would at a true beginning. The control leaves its peers running."""
import time
from oprig import CONTROL, Cluster, fills, run, shard, until

NAMES = ["A%d" % i for i in range(8)]


def case():
    with Cluster() as c:

        def trade(turn):
            c.post("fills", [r for i, a in enumerate(NAMES) for r in fills(turn * 1000 + i * 10, 10, a)])

        def is_right(n):
            code, reply = c.call(n, "/v1/accounts/%s/detail" % moved)
            return code == 200 and float(reply["positions"][0]["quantity"]) == 30

        c.up().book(NAMES)
        trade(0)
        time.sleep(0.5)
        c.must("backup", "c1", c.top + "/backup")
        trade(1)
        c.reshard(2)
        c.up(shard(1) + ["a2", "b2"])
        trade(2)
        moved = next(a for a in NAMES if c.answer(a)["shard"] == 2)
        c.recover_from("c1", c.top + "/backup")
        assert is_right("a2")
        if not CONTROL:
            c.stop("a2", "b2")
        c.start("c2")
        assert until(lambda: c.call("c2", "/healthz")[0] == 200, 40)
        if not CONTROL:
            c.start("a2", "b2")
        time.sleep(2)
        if until(lambda: all(map(is_right, shard(2))), 40):
            return False, "shard 2 answers"
        return True, "shard 2 has not answered for 40 s: %s" % [c.call(n, "/readyz")[1] for n in shard(2)]


run(case)
