#!/usr/bin/env python3
"""A recovered shard never gets back a margin rate that it lost, although the operator loads every file again. After the
runbook's last step it charges its accounts half of what shard 1 charges for the same position, with no flag.

The morning's file raises ELM's long_rate from 25% to 50%, and states its other terms too. Later an edit changes its
short_rate. Shard 2 is then recovered from the night's backup, and both files are loaded again, in their order.

Promise: runbook.md, "Two sites are lost for good" and "What to send again" ("What was not lost comes back `duplicate`");
firm-wide-inputs.md ("Firm-wide inputs ... have one order and one outcome", "If shards disagree after a disaster, load the files
again"); and Honest ("An answer with no flag is one that a desk may act on").

Cause: shard 1 judges the morning's row against its own terms, where the only column that differs is short_rate, which has a later
statement. So LatestTerms.takeLatest calls the whole row `superseded`, and Acceptance.add carries only rows that hold. The
row's long_rate, which still stands at shard 1, is never sent to shard 2. `superseded` is the ordinary, harmless outcome of such a row.

The control leaves the later edit out."""
import time
from hostrig import CONTROL, Cluster, FOREVER, fills, iso, run, say, shard, tally, until


def case():
    with Cluster(2) as c:
        c.up()
        load = lambda text, at: c.cli("load", "instruments", "-", "--stated-at", at, stdin=text)
        names = ["A%d" % i for i in range(6)]
        c.post(
            "instruments",
            [
                dict(
                    instrument="ELM", kind="stock", price="100", feed="manual", good_until=FOREVER, stated_at=iso(-9000)
                )
            ],
        )
        c.post("accounts", [dict(account=a, cash="40000", complete=True) for a in names])
        trades = [fills(i + 1, 1, a, quantity=1000)[0] for i, a in enumerate(names)]
        c.post("fills", trades)
        one, two = (next(a for a in names if c.answer(a)["shard"] == s) for s in (1, 2))
        backup = c.backup("a2")

        files = [("instrument,long_rate,short_rate\nELM,50%,30%\n", iso(-60))]
        if not CONTROL:
            files.append(("instrument,short_rate\nELM,60%\n", iso(-30)))
        for text, at in files:
            assert load(text, at)[0] == 0
        assert c.answer(one)["requirement"] == c.answer(two)["requirement"] == "50000.00"

        c.kill(*shard(2))
        for n in shard(2):
            c.install(n, backup if n == "a2" else None)
        c.start(*shard(2))
        c.alive(*shard(2))
        time.sleep(1)
        for n in ("a2", "b2"):
            assert c.attest(n)[0] == 0
        c.up()
        say("fills again:", tally(c.post("fills", trades)))
        for text, at in files:
            say("loaded again:", load(text, at))
        statement = [dict(account=a, instrument="ELM", quantity=1000) for a in names]
        assert not c.post("reconcile", dict(positions=statement))["breaks"]
        c.must("dismiss", "--gap", "recovery", "--reason", "everything was sent again")

        until(lambda: not c.answer(two)["stale"], 10)
        first, second = c.answer(one), c.answer(two)
        for a in (first, second):
            say(
                {
                    k: a[k]
                    for k in ("account", "shard", "equity", "requirement", "shortfall", "stale", "incomplete", "flags")
                }
            )
        wrong = second["requirement"] != "50000.00" and not second["stale"] and not second["incomplete"]
        return wrong, "the recovered shard requires %s for 1,000 ELM, and shard 1 %s" % (
            second["requirement"],
            first["requirement"],
        )


run(case)
