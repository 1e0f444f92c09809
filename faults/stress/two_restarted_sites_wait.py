"""With site c dark, both survivors restart with their disks whole, and the shard takes no fills.

c1 is killed. After 12 s, a1 and b1 are stopped with SIGTERM and started again. A fill is sent for 20 s. Right: it is saved.
Cause: the pair's promise is kept only in memory. --control restarts only b1."""
import signal
import time
from rig import CONTROL, Cluster, run


def main():
    with Cluster() as c:
        c.book()
        c.stop("c1")
        time.sleep(12)
        assert c.saves(1, 10)[0] == 200
        restarted = ["b1"] if CONTROL else ["a1", "b1"]
        for n in restarted:
            c.stop(n, signal.SIGTERM)
        for n in restarted:
            c.start(n)
        code, reply = c.saves(2, 20)
        print(code, reply, c.call("/readyz")[1])
        return [] if code == 200 else ["two sites run, and no fill is saved in 20 s"]


run(main)
