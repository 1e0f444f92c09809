"""A number that one shard has saved is a conflict in another.
Shard 1 is recovered while its clocks are an hour fast. They are put right, and it is recovered again from the same backup. Seconds after the dismissal and
a new fill, that fill's number is used for an account in shard 2. Right: it is a conflict, or that account is flagged. The control's clocks are right."""
import os
import subprocess
import time
from oprig import CONTROL, Cluster, fills, run, shard, tally

NAMES = ["A%d" % i for i in range(8)]


class Clocked(Cluster):
    def start(self, *nodes, **_):
        super().start(*nodes, LD_PRELOAD=self.top + "/shim.so", SHIM_DIR=self.top)

    def set_clocks(self, seconds):
        open(self.top + "/clock.new", "w").write(str(seconds))
        os.rename(self.top + "/clock.new", self.top + "/clock")


def case():
    with Clocked(2) as c:
        shim = ["gcc", "-shared", "-fPIC", "-o", c.top + "/shim.so", "faults/prices/shim.c", "-ldl", "-lpthread"]
        subprocess.run(shim, check=True)
        c.up().book(NAMES)
        one, two = (next(a for a in NAMES if c.answer(a)["shard"] == s) for s in (1, 2))
        c.post("fills", fills(1, 5, one))
        time.sleep(1)
        c.must("backup", "c1", c.top + "/backup")
        for ahead, first in ((0 if CONTROL else 3600, 100), (0, 200)):
            c.kill(*c.all())
            c.set_clocks(ahead)
            c.start(*shard(2))
            c.recover_from("c1", c.top + "/backup")
            c.up()
            assert tally(c.post("fills", fills(100, 5, one))) == {"saved": 5}
            time.sleep(2)
        c.must("dismiss", "--gap", "recovery", "--reason", "all was sent again")
        time.sleep(3)
        assert tally(c.post("fills", fills(500, 1, one))) == {"saved": 1}
        time.sleep(5)
        outcome = tally(c.post("fills", fills(500, 1, two), accept=(200, 409, 422)))
        time.sleep(5)
        flags = {a: c.answer(a)["flags"] for a in (one, two)}
        return "saved" in outcome and not flags[two], "shard 2 said %s for %s, and the flags are %s" % (
            outcome,
            two,
            flags,
        )


run(case)
