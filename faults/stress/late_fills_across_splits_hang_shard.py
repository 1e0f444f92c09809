"""One call of late fills in a stock with many splits hangs all three replicas, and hangs them again after a restart.

OAK has had 1,000 splits, which is the stated limit (SPLITS and RATIO change that). A fills token sends 4,000 fills of 7 shares that are dated before the first of them.
The call gets 503 (1,000 such fills are acknowledged, and hang the shard for 24 s). No node then answers a read, for any account, for over 30 s, and none is ready 30 s after a restart of all three.
Right: the fills are booked or refused, and the shard goes on answering.
Cause: Payouts carries each late fill through every split, and PastLots scans all the past lots at each step: fills x splits x splits, on the thread of a worker.
--control dates the fills after the last split."""
import os
import time
from rig import CONTROL, Cluster, NODES, iso, run

SPLITS = int(os.environ.get("SPLITS", 1000))
NEW, OLD = map(int, os.environ.get("RATIO", "999999937:1000000000").split(":"))


def main():
    with Cluster() as c:
        c.book()
        c.post("accounts", dict(account="B", cash="1000000"))
        c.post("instruments", dict(instrument="OAK", kind="stock", price="100"))
        before = iso(-10)
        row = dict(source="v", account="B", instrument="OAK", price="100")
        c.post("fills", dict(row, sequence=0, quantity=1000, time=before))
        times = [iso(-9 + k / 1000) for k in range(SPLITS)]
        c.post(
            "splits",
            *[
                dict(source="s", sequence=k, instrument="OAK", new_shares=NEW, old_shares=OLD, effective=times[k])
                for k in range(SPLITS)
            ],
        )
        assert c.call("/v1/accounts/A")[0] == 200
        code, _ = c.call(
            "/v1/fills",
            [dict(row, sequence=k + 1, quantity=7, time=iso() if CONTROL else before) for k in range(4000)],
            token=c.issue("venue", "fills"),
        )
        began = time.time()
        answers = lambda: any(all(c.call("/v1/accounts/" + a, n=n)[0] == 200 for a in "AB") for n in NODES)
        while not (well := answers()) and time.time() < began + 30:
            pass
        took = time.time() - began
        print("fills:", code, "answering:", well, "after %.0f s" % took, flush=True)
        if well:
            return [] if took < 10 else ["no node answered for %.0f s" % took]
        down = c.restart_all(30)
        return ["no node answered for %.0f s; 30 s after a restart, %s are not ready" % (took, down)]


run(main)
