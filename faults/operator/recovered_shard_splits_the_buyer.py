"""Shard 2 is recovered from a backup that is older than a stock merger (TGT into BUY, 4 for 5) and than a split and
change of symbol of another stock (OLD, 5 for 4, then NEW). As the runbook says, the corporate actions are loaded again, in their first order, and each load
exits with 0. Shard 2 then splits the BUYER by the merger's ratio, moves the target's holders one for one, and never splits OLD. Nothing is
flagged. Loading the files once more mends OLD, but never the merger. Right: each account in shard 2 equals its twin in shard 1, or is flagged.
Cause: a repeated split is carried as shard 1 keeps it, under the stock's present symbol (SplitAgreement.asCarried after rename, which
Renamings call), and a shard's own verdict on a carried input is thrown away.
The control takes the backup after the actions."""
import time
from oprig import CONTROL, Cluster, run, say
from twins import buy, figures, now, saved, silently_differs, stock, twins, write


def case():
    with Cluster(2) as c:
        c.up()
        saved(c, "instruments", stock("TGT", "80"), stock("BUY", "100"), stock("OLD", "100"))
        pairs = dict(zip(("TGT", "BUY", "OLD"), twins(c, 3)))
        saved(
            c,
            "marks",
            *[dict(instrument=i, price=p, time=now()) for i, p in (("TGT", "80"), ("BUY", "100"), ("OLD", "100"))]
        )
        for i, price in (("TGT", "80"), ("BUY", "100"), ("OLD", "100")):
            buy(c, pairs[i], i, 2000, price)
        if not CONTROL:
            c.must("backup", "c2", c.top + "/backup")
        t = now()
        splits = write(
            c,
            "splits.csv",
            "source,sequence,instrument,new_shares,old_shares,effective\nca,1,TGT,4,5,%s\nca,2,OLD,5,4,%s\n" % (t, t),
        )
        c.must("load", "splits", splits)
        changes = write(c, "changes.csv", "instrument,new_symbol\nTGT,BUY\nOLD,NEW\n")
        c.must("load", "symbol-changes", changes)
        for one, two in pairs.values():
            assert figures(c, one) == figures(c, two)
        if CONTROL:
            c.must("backup", "c2", c.top + "/backup")
        c.recover_from("c2", c.top + "/backup")
        for kind, path in (("splits", splits), ("symbol-changes", changes)):
            say(c.cli("load", kind, path))
        saved(
            c, "marks", dict(instrument="BUY", price="100", time=now()), dict(instrument="NEW", price="80", time=now())
        )
        time.sleep(1)
        wrong = []
        for i, (one, two) in pairs.items():
            right, got = figures(c, one), figures(c, two)
            say("holder of", i, "\n  shard 1", right, "\n  shard 2", got)
            if silently_differs(got, right):
                wrong.append(
                    "the holder of %s has %s and equity %s, for %s and %s"
                    % (i, got["holds"], got["equity"], right["holds"], right["equity"])
                )
        return bool(wrong), "; ".join(wrong) or "the shards agree, or shard 2 is flagged"


run(case)
