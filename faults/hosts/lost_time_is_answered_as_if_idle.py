"""After a recovery, a question about a time in the lost stretch gets the backup's last figures, as if the shard had been idle.
At that time the cluster had said that A was 20,000 short. `get --at` now says that it had an excess of 30,000, with no mark but `past`. That is so while the recovery
is open, when the answer lacks `recovered`, and for good after the fill has been sent again and the recovery dismissed.
Promise: a recovery "marks every answer stale, with the reason `recovered`" (runbook.md). `--at` answers "What was it then?" (desk.md), and for a child shard
"questions ... that reach into [lost time] are refused" (resharding.md).
Cause: JournalTimes.positionAt takes the jump over the lost stretch for idleness, and Answer.ofThePast carries only `past`.
--control takes the backup after that time, so nothing is lost. The script judges only the answer after the dismissal."""
import time
from deskrig import account, fill, instrument, quoted, save
from hostrig import CONTROL, Cluster, iso, run, say, shard, until


def case():
    with Cluster() as c:
        c.up()
        instrument(c, "ELM", 100)
        account(c, "A", 30000)
        backup = None if CONTROL else c.backup("a1")
        trade = fill(c, "A", "ELM", 2000, 100)
        time.sleep(0.5)
        then = iso()
        path = "/v1/accounts/A?at=" + quoted(then)
        assert c.get(path)["shortfall"] == "20000.00"
        backup = backup or c.backup("a1")

        c.kill(*shard(1))
        for n in shard(1):
            c.install(n, backup if n == "a1" else None)
        c.start(*shard(1))
        c.alive(*shard(1))
        for n in ("a1", "b1"):
            assert until(lambda: c.attest(n)[0] == 0, 30, 1), c.attest(n)
        c.up()
        say("while the recovery is open:", c.cli("get", "A", "--at", then))
        save(c, "fills", trade)
        c.must("dismiss", "--gap", "recovery", "--reason", "all was sent again")
        assert c.answer("A")["shortfall"] == "20000.00"
        code, reply = c.call("a1", path)
        assert code in (200, 400, 404), reply
        reasons = [r["reason"] for r in reply.get("reasons", [])]
        faulty = code == 200 and reply["shortfall"] != "20000.00" and reasons == ["past"]
        return faulty, "for a time when A was 20,000 short: %d, excess %s, reasons %s" % (
            code,
            reply.get("excess"),
            reasons,
        )


run(case)
