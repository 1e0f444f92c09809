"""A shard whose disks are full refuses a fill that comes by HTTP, and its account's answer is neither incomplete nor stale.
The control's disks have room."""
from tlsrig import Site
from venue import CONTROL, STARTED, check, run


def main():
    with Site(shim=True) as cluster:
        if not CONTROL:
            cluster.fill_disks()
        row = dict(
            source="oms", sequence=1, account="A", instrument="IBM", quantity=900, price="50", time=STARTED.isoformat()
        )
        print(cluster.call("/v1/fills", [row]))
        seen = cluster.see("A")
        check(seen.positions == {"IBM": 900} or seen.flagged or cluster.ask("/v1/accounts/A")["stale"], str(seen))


run(main)
