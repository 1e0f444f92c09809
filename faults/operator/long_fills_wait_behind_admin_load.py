"""W4, S3, L1. On a sound cluster one caller loads 120,000 instruments by HTTP, and a venue sends 9,000 fills a call to the same node. Calls of over 8,192 rows now share one
client, whatever their role, so the fills wait for the whole load and get 503 ("a1 is serving; b1 is serving; c1 is serving"). 48adecb2 let them pass.
Right: every call of fills is answered 200. The control sends 8,000 fills a call."""
import threading
import time
from oprig import CONTROL, Cluster, fills, run

ROWS = 8000 if CONTROL else 9000


def case():
    with Cluster(shards=2) as c:
        names = ["A%d" % i for i in range(8)]
        c.up().book(names, cash="1000000000")
        account = next(a for a in names if c.answer(a)["shard"] == 1)
        c.post("fills", fills(0, ROWS, account))
        rows = [dict(instrument="I%d" % i, kind="stock", price="1", feed="manual") for i in range(120000)]
        loaded, calls = [], []
        load = threading.Thread(target=lambda: loaded.append(c.call("a1", "/v1/instruments", rows, timeout=90)[0]))
        load.start()
        while load.is_alive():
            batch = fills(ROWS * (len(calls) + 1), ROWS, account)
            began = time.time()
            code, reply = c.call("a1", "/v1/fills", batch, timeout=60)
            calls.append((code, time.time() - began, reply if code != 200 else None))
            time.sleep(0.2)
        failed = [call for call in calls if call[0] != 200]
        return bool(failed), "%d of %d calls of fills failed, and the slowest took %.1f s; the load got %s. %s" % (
            len(failed),
            len(calls),
            max(call[1] for call in calls),
            loaded,
            failed[0][2] if failed else "",
        )


run(case)
