"""`exposure ELM` says that the firm is net long 100, with "incomplete": false, while the cluster knows of three unbooked trades in ELM: one waits in suspense,
one is a conflict and one was reported as unbooked. Each of their accounts is flagged, and its reason names ELM.
Promise: "Where the cluster has reason to doubt a figure, the answer is stale or incomplete, and says why", and lists carry the same flags (promises.md, Honest).
Cause: Ledger.copyHolders copies only Book.possibleHolders, and HolderSearch takes the reply's reasons from those alone. `shortfalls` has `doubtful` for this.
--control lets each of those accounts hold one ELM already, and the reply is then flagged."""
import json
from deskrig import HOUR, account, fill, instrument, save
from hostrig import CONTROL, Cluster, iso, run, today


def case():
    with Cluster() as c:
        c.up()
        instrument(c, "ELM", 100)
        instrument(c, "OAK", 100)
        doubted = ["WAITS", "CONFLICT", "UNBOOKED"]
        for name in ["SOUND"] + doubted:
            account(c, name)
        fill(c, "SOUND", "ELM", 100, 100)
        for name in doubted if CONTROL else []:
            fill(c, name, "ELM", 1, 100)
        fill(c, "WAITS", "ELM", 5000, 100, iso(-200 * HOUR))
        c.post("fills", [dict(fill(c, "CONFLICT", "OAK", 1, 100), instrument="ELM", quantity=7000)], accept=(200, 422))
        save(
            c,
            "unbooked-reports",
            dict(
                source="v",
                cause="no price",
                account="UNBOOKED",
                trade_date=today(),
                exec_id="E1",
                side="buy",
                instrument="ELM",
            ),
        )
        for name in doubted:
            answer = c.answer(name)
            assert answer["incomplete"] and "ELM" in json.dumps(answer["reasons"]), answer
        reply, text = c.get("/v1/instruments/ELM/exposure"), c.must("exposure", "ELM")
        named = [name for name in doubted if name in json.dumps(reply)]
        faulty = not (reply["incomplete"] or named) or "INCOMPLETE" not in text
        return faulty, "net %s, incomplete: %s, reasons: %d, doubted accounts named: %s" % (
            reply["net"]["quantity"],
            reply["incomplete"],
            len(reply["reasons"]),
            named,
        )


run(case)
