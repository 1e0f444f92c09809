"""One file of text identities is lost at all three nodes. They apply nothing until an operator copies it in, and with no backup, for good.
Right: the shard goes on, and refuses or flags only that trade date's reports. --control loses it at two nodes."""
import os
from oprig import CONTROL, Cluster, executions, hashed, run, shard, snapshots, until


def case():
    with Cluster(java="-Dshortfall.snapshotEveryBytes=2000000") as c:
        c.up().book()
        for i in range(3):
            c.post("executions", executions(i * 30000, 30000, name=hashed))
        assert until(lambda: all(snapshots(c.data(n)) for n in shard(1)), 20)
        c.stop(*shard(1))
        for n in shard(1)[: 2 if CONTROL else 3]:
            index = c.data(n) + "/fill-index/"
            os.remove(index + sorted(f for f in os.listdir(index) if f.startswith("reports-"))[0])
        c.start(*shard(1))
        ready = c.ready("a1", 20)
        return not ready, "the shard serves" if ready else "the shard waits: %s" % (c.call("a1", "/readyz"),)


run(case)
