"""`why` gives an account's present equity, requirement and shortfall as "stale": false, although its feed has been dead for seconds.
A read at the very same tag is stale. The command prints no STALE either. A `why` or `activity` that ends in the past is not stale either.
Promise: "Reads reflect prices at most 250 ms old. Otherwise they are refused or explicitly marked stale, never silently stale" (the product's requirements).
"A node answers by replaying its history ... and marks the answer stale" (desk.md).
Cause: Movement and Activity hold no age and no stale reasons, so JsonViews.enveloped writes "stale": false unless the node is behind.
--control asks for the same tag by `get --at` and `what-if --at`, which are marked."""
import time
from deskrig import account, fill, save
from hostrig import CONTROL, Cluster, iso, run, shard


def case():
    with Cluster() as c:
        c.up()
        save(c, "instruments", dict(instrument="ELM", kind="stock", price="100"))
        account(c, "A", 30000)
        fill(c, "A", "ELM", 1000, 100)
        start = c.answer("A")["position"]
        for sequence in range(1, 200):
            for n in shard(1):
                now = iso()
                c.call(
                    n,
                    "/v1/prices",
                    dict(
                        feed="main",
                        sequence=sequence,
                        image=True,
                        time=now,
                        ticks=[dict(instrument="ELM", price="98", time=now)],
                    ),
                )
            if not c.answer("A")["stale"]:
                break
        time.sleep(3)  # The feed is dead.
        read = c.answer("A")
        assert read["stale"] and read["price_age_ms"] > 2000 and read["equity"] == "28000.00", read
        end = str(read["position"])
        if CONTROL:
            replies = {
                "get --at": c.get("/v1/accounts/A?at=" + end),
                "what-if --at": c.post("accounts/A/what-if?at=" + end, {}),
            }
            text = c.must("get", "A", "--at", end)
        else:
            replies = {
                "why, up to now": c.get("/v1/accounts/A/why?from=%d" % start),
                "why, of the past": c.get("/v1/accounts/A/why?from=0&to=%d" % start),
            }
            assert replies["why, up to now"]["after"]["excess"] == read["excess"]
            text = c.must("why", "A", "--from", str(start))
        silent = [name for name, reply in replies.items() if not reply["stale"]] + (
            [] if "STALE" in text else ["the command's text"]
        )
        return bool(silent), "with prices %d ms old, these were not marked stale: %s" % (read["price_age_ms"], silent)


run(case)
