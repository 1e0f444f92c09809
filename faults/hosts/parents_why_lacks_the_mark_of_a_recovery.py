"""A moved account's `why` that ends before the fork, while a recovery was open, is not marked `recovered`. Its twin's is.
Promise: "An answer about a time when a recovery was open stays marked `recovered`" (desk.md).
Cause: ClusterLinks.ask drops the parent's envelope, and a Movement has no marks of its own.
--control asks about the twin."""
import time

from hostrig import CONTROL, Cluster, run, shard, until


def case():
    with Cluster() as c:
        c.up()
        names = ["A%d" % i for i in range(6)]
        c.book(names)
        backup = c.backup("a1")
        c.kill(*shard(1))
        for n in shard(1):
            c.install(n, backup if n == "a1" else None)
        c.start(*shard(1))
        c.alive(*shard(1))
        for n in ("a1", "b1"):
            assert until(lambda: c.attest(n)[0] == 0, 30, 1), c.attest(n)
        c.up()
        then = c.answer("A0")["position"]
        c.must("dismiss", "--gap", "recovery", "--reason", "all was sent again")
        old, new = c.reshard(2)
        c.start(*new)
        assert until(lambda: all("ready for the fork" in c.log(n) for n in new), 60)
        c.hand_out(*old)
        time.sleep(2)
        c.up()
        name = next(name for name in names if c.answer(name)["shard"] == (1 if CONTROL else 2))
        reply = c.get("/v1/accounts/%s/why?from=%d&to=%d" % (name, then, then))
        marks = [reason["reason"] for reason in reply["reasons"]]
        return "recovered" not in marks, "its marks are %s" % marks


run(case)
