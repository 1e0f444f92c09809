"""Every disk is lost, and the only backup is from before two reshards. The runbook's steps never restore service, as the table in between
is gone and nothing can found its shard. Right: every account of the backup is served. --control keeps the later shards' disks."""
from oprig import CONTROL, Cluster, run, shard, until


def case():
    with Cluster() as c:
        names = ["A%d" % i for i in range(12)]
        c.up().book(names)
        c.must("backup", "c1", c.top + "/backup")
        c.reshard(2)
        c.up()
        c.reshard(3)
        c.up()
        if not CONTROL:
            c.kill(*shard(2))
            c.empty(*shard(2))
            c.start(*shard(2))
        c.recover_from("c1", c.top + "/backup", ready=False)
        served = until(lambda: all(c.call("c1", "/v1/accounts/" + a, timeout=3)[0] == 200 for a in names), 20)
        return not served, "every account is served" if served else "accounts can't be read: %s" % (
            c.call("c1", "/readyz"),
        )


run(case)
