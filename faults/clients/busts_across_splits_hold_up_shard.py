"""One call within the limits does not stop a shard's answers.
A stock has 20,000 fills, and then 900 splits. While one call busts those fills, an account that never held it is read.
Right: each read is answered. Cause: each bust is carried through every later split, on the thread that applies the journal.
The control has no splits."""
import threading
import time

from clientrig import CONTROL, Cluster, fill, iso, run

FILLS, SPLITS, DAY = 20_000, 900, 86400


def case():
    with Cluster() as c:
        c.stock()
        names = ["A%d" % i for i in range(10)]
        c.post("accounts", [dict(account=name, cash="1000000", as_of=iso(-15_000 * DAY)) for name in names + ["OTHER"]])
        fills = [dict(fill(n, names[n % len(names)], 7), time=iso(-14_900 * DAY)) for n in range(FILLS)]
        c.post("fills", fills)
        for n in range(0 if CONTROL else SPLITS):
            split = dict(source="actions", sequence=n, instrument="ELM", new_shares=999, old_shares=1000)
            reply = c.post("splits", [dict(split, effective=iso((16 * n - 14_800) * DAY))])
            assert reply["results"][0]["status"] == "saved", reply
        busts = [dict(each, source="desk", fill_source="venue", fill_sequence=each["sequence"]) for each in fills]
        for bust in busts:
            bust["fill_time"] = bust.pop("time")
        replies = []
        caller = threading.Thread(target=lambda: replies.append(c.call("a1", "/v1/busts", busts, timeout=60)))
        started = time.time()
        caller.start()
        codes = []
        while caller.is_alive():
            codes.append(c.call("a1", "/v1/accounts/OTHER")[0])
        assert replies[0][0] in (200, 503), replies
        text = "the busts got %s after %.1f s, and %d of %d reads failed"
        failed = sum(code != 200 for code in codes)
        return failed > 0, text % (str(replies[0])[:200], time.time() - started, failed, len(codes))


run(case)
