"""Splits are sent ahead of their time, as the manual advises. Shard 2 loses its majority. Before the splits' time an operator loads a new
`liquid_quantity` for one stock, a new opening `price` for another, and a cash merger for a third. Each call says that shard 2 will get it on its return.
Shard 2 returns after the splits' time, splits first, and then reads those figures as if they were in the new shares. Equal accounts in the two shards then
differ for good, with no flag. Right: one order and one outcome, or a flag.
Cause: the first epoch makes the split take effect before the outbox is taken, and OwnShares.restate converts only inputs about options.
The control stops no node."""
import threading
import time
from oprig import CONTROL, Cluster, iso, run, say, until
from twins import buy, figures, now, numbered, saved, silently_differs, stock, twins


def case():
    with Cluster(2) as c:
        c.up()
        names = ("LIQ", "PRC", "CSH")
        saved(c, "instruments", *[stock(i, "100") for i in names])
        pairs = dict(zip(names, twins(c, 3)))
        saved(c, "marks", *[dict(instrument=i, price="100", time=now()) for i in ("LIQ", "CSH")])
        for i in names:
            buy(c, pairs[i], i, 3000, "100")
        due, effective = time.time() + 12, iso(12)
        saved(c, "splits", *[numbered(instrument=i, new_shares=2, old_shares=1, effective=effective) for i in names])
        if not CONTROL:
            c.kill("b2", "c2")
        calls = [
            (
                "instruments",
                [dict(instrument="LIQ", liquid_quantity=3000, addon_rate="0.5"), dict(instrument="PRC", price="104")],
            ),
            ("expiries", [dict(instrument="CSH", price="101")]),
        ]
        if not CONTROL:
            time.sleep(2)
        threads = [threading.Thread(target=lambda k=k, r=r: say(k, c.call("a1", "/v1/" + k, r))) for k, r in calls]
        [t.start() for t in threads]
        [t.join() for t in threads]
        assert figures(c, pairs["CSH"][0])["holds"] == {} and time.time() < due, "shard 1 did not take them in time"
        time.sleep(due + 1 - time.time())
        c.up()
        assert until(
            lambda: figures(c, pairs["CSH"][1])["holds"] == {} and not c.metrics(c.leader(1)).get("undelivered_inputs"),
            20,
        ), "shard 2 did not get them"
        time.sleep(2.5)
        wrong = []
        for i, (one, two) in pairs.items():
            right, got = figures(c, one), figures(c, two)
            say(i, "\n  shard 1", right, "\n  shard 2", got)
            if silently_differs(got, right):
                wrong.append(
                    "%s: equity %s, shortfall %s in shard 2, for %s and %s"
                    % (i, got["equity"], got["shortfall"], right["equity"], right["shortfall"])
                )
        return bool(wrong), "; ".join(wrong) or "the shards agree, or shard 2 is flagged"


run(case)
