"""A long export of positions goes on after its token has been revoked, for up to ten minutes. An operator who revokes a stolen token
while it is downloading the firm's positions does not stop the download.

Promise (docs/operations.md, Revocation): "A revoked token fails on open connections too."

Cause: LongReplies.send never asks about the token again, as EventSubscriber does in the middle of a list. The export is of a position from
before the revocation. With --control the token is revoked before the request.
"""
import sys

sys.dont_write_bytecode = True
import http
import json
import time
from rig import CONTROL, Cluster, fill, run


def case():
    with Cluster() as c:
        c.post("instruments", [dict(instrument="S%d" % i, kind="stock", price="100") for i in range(500)])
        c.open_accounts(["A%d" % i for i in range(1000)])
        for part in range(10):
            c.post(
                "fills",
                [fill(n, "A%d" % (n // 500), 1, "S%d" % (n % 500)) for n in range(part * 50_000, (part + 1) * 50_000)],
            )
        secret = c.issue("reader", ["read"])

        def revoke():
            assert c.call("a1", "/v1/tokens/reader", method="DELETE") == (
                200,
                dict(status="revoked", unconfirmed_nodes=[]),
            )

        if CONTROL:
            revoke()
        link = http.client.HTTPConnection("127.0.0.1", c.port("a1"), timeout=20)
        link.request("GET", "/v1/export/positions", None, {"Authorization": "Bearer " + secret})
        reply = link.getresponse()
        if reply.status == 401:
            return False, "the request was refused"
        first = reply.read(1000)
        revoke()
        time.sleep(3)
        try:
            rest = reply.read()
        except (http.client.IncompleteRead, OSError):
            return False, "the export was cut short"
        positions = json.loads(first + rest)["positions"]
        return (
            True,
            f"the token had read 1,000 bytes when it was revoked, and 3 s later read {len(rest):,} more: all {len(positions):,} positions",
        )


run(case)
