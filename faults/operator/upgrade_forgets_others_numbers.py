"""A number that a shard saved under 0.4.0 is used again after the upgrade for an account in another shard. It is saved there too, and neither
account is flagged. promises.md and identity.md have dropped that exception; only journal/number-exchange.md admits it.
Cause: the NumberLog starts empty at version 5. The control saves the first fill after the upgrade."""
import time
from oprig import CONTROL, Cluster, SF, fills, run
from twins import release
from two_shards import NAMES, by_shard, see, send


def case():
    with Cluster(2, launcher=release("534a1bce", "RELEASE_0_4")) as c:
        c.up().book(NAMES)
        of = by_shard(c)
        one, two = of[1], of[2]
        first = fills(1, 1, one, quantity=1000)
        if not CONTROL:
            assert send(c, first) == {"saved": 1}
        c.stop(*c.all())
        c.launcher = SF
        c.up()
        time.sleep(5)
        send(c, first)
        time.sleep(2)
        outcome = send(c, [dict(first[0], account=two)], "c1")
        time.sleep(3)
        after = see(c, one), see(c, two)
        return "saved" in outcome and not (
            after[0][1] and after[1][1]
        ), "the reused number is %s; holdings and reasons: %s" % (outcome, after)


run(case)
