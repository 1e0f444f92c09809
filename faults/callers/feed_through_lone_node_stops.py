"""A feed with an issued token stops reaching a healthy shard when the shard of the nodes that it sends to has lost two of them.
The healthy shard's answers are marked stale until one of those nodes returns.

Promise (docs/prices.md): "One good copy of a feed, at any site, keeps all three fresh".

Cause: the last node is out of touch with its own shard, so Grant.refusalOf lets an issued token only read there. Bearer refuses the
message before it asks the other shard's leader about the token, as it does for admin.token.
With --control the feed uses admin.token.
"""
import sys

sys.dont_write_bytecode = True
import time
from decimal import Decimal
from rig import CONTROL, Clockwork, Cluster, fill, now, run, until
from shortfall import Client


def case():
    with Cluster(shards=2) as c:
        c.stock(feed="quotes")
        names = [f"LARCH{n}" for n in range(8)]
        c.open_accounts(names)
        holder = next(name for name in names if c.get("accounts/" + name)["shard"] == 2)
        c.post("fills", [fill(1, holder)])
        with Client(c.urls(), c.token if CONTROL else c.issue("quotes", ["prices"], feeds=["quotes"])) as client:
            feed = client.feed("quotes")
            feed.tick("ELM", Decimal(100), now(-1))
            Clockwork(feed)
            until(lambda: not c.get("accounts/" + holder, "c2")["stale"], 30, "a fresh answer")
            c.stop("a1", "b1")
            time.sleep(8)
            age_ms = c.get("accounts/" + holder, "c2")["price_age_ms"]
        return age_ms > 3000, f"8 s after a1 and b1 died, shard 2's prices were {age_ms} ms old"


run(case)
