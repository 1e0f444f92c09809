"""An alert fires for open doubts.
An account is short of an option that is marked at zero, so its answer is incomplete, as no_model_price. The gauge behind the alert
ShortfallDoubtsOpen stays at 0. Right: above 0. Cause: the count knows nothing of holders, so it leaves out the doubts that are routine while nobody
holds their instrument. The control's account is incomplete for a fill in suspense instead."""
import time
from clientrig import CONTROL, Cluster, fill, iso, run, until


def case():
    with Cluster() as c:
        c.stock()
        c.post("accounts", [dict(account="A", cash="100000", method="portfolio")])
        if CONTROL:
            c.post("fills", [fill(1, "A", instrument="UNDEFINED")])
        else:
            c.post(
                "instruments",
                [
                    dict(
                        instrument="PUT",
                        kind="put",
                        price="0",
                        underlying="ELM",
                        strike="90",
                        expiry=iso(30 * 86400)[:10],
                        feed="manual",
                    )
                ],
            )
            c.post("positions", [dict(account="A", instrument="PUT", quantity=-1)])
        answer = until(lambda: (a := c.get("accounts/A"))["incomplete"] and a, 10, "the answer is not incomplete")
        time.sleep(2)
        gauges = [
            line
            for line in c.call("a1", "/metrics")[1].splitlines()
            if line.startswith("shortfall_") and "doubt" in line.split(" ")[0]
        ]
        assert gauges
        return all(float(line.split()[-1]) == 0 for line in gauges), "reasons %s; %s" % (
            [r["reason"] for r in answer["reasons"]],
            gauges,
        )


run(case)
