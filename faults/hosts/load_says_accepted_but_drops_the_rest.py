#!/usr/bin/env python3
"""While shard 2 is down, `load schedules` and `load span` fail with "the input is accepted, and shard 2 will get it as soon as it can".
That is false: only the file's first schedule, or its first few thousand contracts, were sent. The rest never takes effect in any shard,
even after shard 2 is back, and the accounts keep their old, lower requirements with no flag. Other loads add that the file may be partly loaded.

Promise: firm-wide-inputs.md, "While a shard is down": firm-wide inputs "Apply in the shards that are up, and fail as unavailable with a message
that says so. The shard gets them when it returns".

Cause: ScheduleLoad and SpanUpload send a file in several calls, and stop at the first that fails. They pass on that call's message,
which speaks only of its own inputs, as the outcome of the whole file.

The control leaves shard 2 up."""
from hostrig import CONTROL, Cluster, FOREVER, fills, iso, run, say, shard, until


def span_file(path, created, loss):
    """The example's file, with 20,000 more contracts."""
    text = open("example/span/clearing.spn").read()
    first = text[text.index("<fut>") : text.index("</fut>") + 6]
    more = "".join(first.replace("203706", str(300000 + i)) for i in range(20000))
    text = text.replace("</futPf>", more + "</futPf>").replace("4500", str(loss)).replace("202701071800", created)
    open(path, "w").write(text)
    return ("load", "span", path, "--valid-through", "2037-01-01", "--timeout", "4")


def case():
    with Cluster(2) as c:
        c.up()
        names = ["A%d" % i for i in range(8)]
        c.book(names)
        oil = dict(
            instrument="OIL", kind="future", price="70", multiplier="1000", contract_margin="5000", expiry="2037-05-20"
        )
        c.post("instruments", [dict(oil, span_series="XCH:OIL:203706", feed="manual", good_until=FOREVER)])
        stocks, futures = [a for a in names if c.answer(a)["shard"] == 1][:2]
        c.post("fills", fills(1, 1, stocks, quantity=1000) + fills(2, 1, futures, instrument="OIL", price="70"))
        schedules = ("load", "schedules", "-", "--stated-at", "now", "--timeout", "4")
        c.must(*schedules, stdin="schedule,long_rate\nGOLD,30%\nRETAIL,35%\n")
        c.post("accounts", [dict(account=stocks, schedule="RETAIL", stated_at=iso())])
        c.must(*span_file(c.top + "/first.spn", "202701071800", 4500))

        if not CONTROL:
            c.kill(*shard(2))
        told = [
            c.cli(*schedules, stdin="schedule,long_rate\nGOLD,40%\nRETAIL,90%\n")[1],
            c.cli(*span_file(c.top + "/second.spn", "202701071900", 9000))[1],
        ]
        c.up()
        assert until(lambda: c.metrics("a1")["undelivered_inputs"] == 0 and not c.answer(stocks)["stale"], 20)
        faults = []
        for message, account, right in zip(told, (stocks, futures), ("90000.00", "9000.00")):
            a = c.answer(account)
            say(message[:110], "->", {k: a[k] for k in ("requirement", "stale", "incomplete")})
            warned = "again" in message or "partly" in message
            if a["requirement"] != right and not a["incomplete"] and not warned:
                faults.append(
                    "%s requires %s, and %s by the file that was called accepted" % (account, a["requirement"], right)
                )
        return bool(faults), "; ".join(faults) or "each file took effect, or its sender was told to load it again"


run(case)
