"""Accounts in two shards, for the scripts about their numbers."""
from oprig import tally

NAMES = ["FUND%d" % i for i in range(24)]


def by_shard(c):
    """One account of each shard."""
    return {c.answer(a)["shard"]: a for a in NAMES}


def send(c, rows, n="a1", kind="fills"):
    return tally(c.post(kind, rows, n, accept=(200, 409, 422)))


def see(c, a, n="a1"):
    return c.held(a, n), [r["reason"] for r in c.answer(a, n).get("reasons", [])]


def dismiss_recovery(c):
    c.cli(
        "dismiss", "--gap", "recovery", "--reason", "all was sent again"
    )  # It exits with 1 if shard 1 was not recovered. The callers check that the flag has gone.
