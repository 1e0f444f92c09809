"""Two shards grow to three, and shard 1's hosts get the new cluster.toml before shard 2's. Every node is up and ready, and no link fails.
A token that is revoked then goes on booking fills in shard 2 until its hosts get the file. `revoke` exits with 0, says that
those nodes "get it as they rejoin", and `status` calls them down.

Promise: revoke returns "once every node that answers has applied the change", and "A revoked token fails on open connections too"
(operations.md). resharding.md does not say that a shard with the old file serves on, cut off from the firm's inputs.
Cause: nodes whose slot tables differ refuse each other's clients, revocations included, and a shard that is not being forked goes on serving.
"""
import sys
import time
from hosts import Hosts, iso
from smallrig import CONTROL

with Hosts(2) as c:
    c.post(
        "instruments",
        [dict(instrument="K", kind="stock", price="2", feed="manual", good_until=iso(9000), stated_at=iso())],
    )
    c.post("accounts", [dict(account="A1")])
    assert c.get("accounts/A1")["shard"] == 2
    secret = c.call("a1", "/v1/tokens", dict(name="venue", roles=["fills"], sources=["*"]))[1]["secret"]
    c.reshard(3)
    c.give_file(c.names if CONTROL else c.names[:3])
    time.sleep(4)
    c.ready()
    done = c.cli("token", "revoke", "venue")
    print("revoke exits with", done.returncode, done.stdout, done.stderr)
    time.sleep(0 if CONTROL else 21)  # Longer than a cut-off node honours a token, even for reads.
    status, reply = c.call(
        "a2",
        "/v1/fills",
        [dict(source="s", sequence=1, account="A1", instrument="K", quantity=10, price="2", time=iso())],
        secret=secret,
    )
    print("a fill with the revoked token:", status, reply, "\nreadyz:", {n: c.call(n, "/readyz")[0] for n in c.procs})
sys.exit(done.returncode == 0 and status == 200)
