#!/usr/bin/env python3
"""While new certificates and a new admin token are rolled out together, as the manual advises after a breach, a node that has not
been restarted yet answers a valid API token's fills and reads with 403, "the API token is unknown or revoked", if the account is
in a shard whose nodes have been. That is a final answer, which a sender does not retry, although all six nodes are ready and the token is good.

Promise: operations.md, "Restart one node of a shard at a time. With all three sites up, that costs no fill or answer", and
"old and new certificates accept each other"; http.md, 401 and 403 mean that the caller's token is unknown, revoked or lacks the role.

Cause: the gateway calls other shards with its node's certificate and secret. A restarted node takes an old certificate only together
with its own, new secret (Session.greet), so it turns the gateway away as an unknown token. The gateway passes that refusal on as its
caller's (HttpFailure).

The control renews only the certificates."""
import os
import time
from hostrig import CONTROL, Cluster, fills, run, say


def case():
    with Cluster(2) as c:
        c.up()
        names = ["A%d" % i for i in range(6)]
        c.book(names)
        account = next(a for a in names if c.answer(a)["shard"] == 2)
        venue = c.must("token", "issue", "venue", "--roles", "fills,read", "--sources", "v")
        second_admin = c.must("token", "issue", "second-admin", "--roles", "admin")
        if not CONTROL:
            c.must("token", "revoke", "admin.token")
            open(c.dir + "/admin.token", "w").write(os.urandom(32).hex() + "\n")
            c.must("token", "for-nodes")
        c.token = second_admin
        c.must("renew-certificates")
        for n in c.nodes():
            for name in ("node.token", "tls/ca.crt", "tls/nodes/%s.crt" % n, "tls/nodes/%s.key" % n):
                c.hand_out(n, name=name)
        for n in ("c2", "b2", "a2"):
            c.stop(n)
            c.up()
        time.sleep(2)
        replies = [c.call("a1", "/v1/fills", fills(i + 1, 1, account), token=venue) for i in range(10)]
        replies += [c.call("a1", "/v1/accounts/" + account, token=venue)]
        say("at a1:", [code for code, _ in replies], replies[0][1])
        assert c.call("b2", "/v1/fills", fills(20, 1, account), token=venue)[0] == 200 and all(
            c.ready(n) for n in c.nodes()
        )
        refused = sum(code in (401, 403) for code, _ in replies)
        return refused > 0, "%d of %d calls with a valid token were refused for their token" % (refused, len(replies))


run(case)
