"""A token that is limited to one client's accounts can learn from `exposure` which instruments other clients hold, and what else those holders have.
BIRCH holds TARGET and the hand-priced PRIVATE. To ALDER's token, the exposure of TARGET has no rows, but it is stale and its reasons name PRIVATE.
That of an instrument which nobody holds is fresh. After hours, when the feed is off, every instrument that anybody holds shows so.
Promise: "With `--accounts`, the cluster looks as if it had only those accounts" (operations.md). Its exception is a list that is stale "if any account's prices are",
which would be the same for every instrument.
Cause: ScopedQueries.holders keeps the age and the stale reasons of the unfiltered reply, which HolderSearch takes from that instrument's holders alone.
--control leaves BIRCH without TARGET."""
from deskrig import account, fill, save
from hostrig import CONTROL, Cluster, run


def case():
    with Cluster() as c:
        c.up()
        listed = ["ELM", "OAK", "TARGET", "YEW"]
        for name in listed:
            save(c, "instruments", dict(instrument=name, kind="stock", price="100"))
        save(c, "instruments", dict(instrument="PRIVATE", kind="stock", price="7", feed="manual"))
        account(c, "ALDER-1")
        account(c, "BIRCH-1")
        fill(c, "BIRCH-1", "PRIVATE", 100, 7)
        if not CONTROL:
            fill(c, "BIRCH-1", "TARGET", 100, 100)
        secret = c.must("token", "issue", "alder", "--roles", "read", "--accounts", "ALDER-*")
        token = next(word for word in secret.split() if len(word) > 25)
        assert c.call("a1", "/v1/accounts/BIRCH-1", token=token)[0] == 404
        told = {}
        for name in listed:
            code, reply = c.call("a1", "/v1/instruments/%s/exposure" % name, token=token)
            assert code == 200 and reply["accounts"] == [], reply
            told[name] = sorted(
                (r["reason"], r.get("instrument", "")) for r in reply["reasons"] if r["reason"] != "slow_call"
            )
        return len({str(reasons) for reasons in told.values()}) > 1, "ALDER holds nothing, and is told %s" % told


run(case)
