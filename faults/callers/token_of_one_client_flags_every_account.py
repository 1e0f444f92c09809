"""A token that is limited to one client's accounts can make every account in the firm incomplete, through the Java client.

Promise (docs/operations.md, "A client's own accounts"): "With --accounts, the cluster looks as if it had only those accounts ...
an input for one of [the others] fails with 403." docs/promises.md, Honest: "Only the accounts concerned are flagged."

Cause: Holder.refusalOf checks the accounts only of an Input.ForAccount. A SourceGap is ForEveryShard, so only its source is checked,
and the shard then flags all its accounts. With --control the same token sends a fill for its own account instead.
"""
import sys

sys.dont_write_bytecode = True
import time
from rig import CONTROL, Cluster, fill, run

SENDER = """
try (ShortfallClient client = ShortfallClient.open(ClientOptions.of(folder, "a", args[1]))) {
    Input input = args[2].equals("gap")
            ? new SourceGap("alder-oms", "alder-gap", "our order system restarted")
            : new Fill("alder-oms", 1, "ALDER-1", "", "ELM", 1, 100 * Decimals.ONE, Clock.SYSTEM.wallNs());
    System.out.println(client.submit(input).handle((ack, failure) -> ack != null ? ack.outcome() : failure).join());
}
"""


def case():
    with Cluster(shards=2) as c:
        c.stock()
        others = ["BIRCH-%d" % i for i in range(8)]
        c.open_accounts(["ALDER-1", *others])
        c.post("fills", [fill(i, name, 10) for i, name in enumerate(others)])
        secret = c.issue("alder", ["read", "fills"], accounts=["ALDER-*"], sources=["alder-*"])
        assert c.call("a1", "/v1/fills", [fill(9, "BIRCH-1", source="alder-oms")], token=secret)[0] == 403
        assert not any(a["incomplete"] for a in c.get("export")["accounts"])
        outcome = c.java(SENDER, secret, "fill" if CONTROL else "gap").communicate(timeout=60)[0].strip()
        assert outcome, "the sender did not run"
        time.sleep(1)
        flagged = [a for a in c.get("export")["accounts"] if a["incomplete"] and a["account"] in others]
        reason = ": " + flagged[0]["reasons"][0]["message"] if flagged else ""
        return (
            bool(flagged),
            f"the input was {outcome}; {len(flagged)} of {len(others)} accounts of another client are incomplete{reason}",
        )


run(case)
