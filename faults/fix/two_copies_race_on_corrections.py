"""No fault at all. Two copies of a drop copy, at a1 and c1, each bring every report, in order. Each trade capture is corrected to 200 shares and
at once to 900, under its own TradeReportID and TransactTime. The second copy sends the same a few milliseconds later. Some trades end at 200, for good.
Right: 900 each, or a flag. Cause: the second copy's first correction counts as new, as its SendingTime is later, while its second is looked up
just before the first copy's is saved, and so becomes a duplicate. It is a race, so 150 trades are made. In the control only one copy sends."""
import random
import time
from venue import CONTROL, Cluster, Venue, check, day, run, stamp

ACCOUNTS = [f"A{i}" for i in range(150)]


def main():
    with Cluster(accounts=ACCOUNTS) as cluster:
        copies = [Venue(cluster).log_on(node) for node in ("c1", "a1")]
        time.sleep(3)
        for account in ACCOUNTS:
            rest = f"17=T{account}|55=IBM|31=50|75={day()}|60={stamp()}|552=1|54=1|37=O{account}|1={account}|"
            for copy in copies:
                copy.send(f"571=R{account}|487=0|32=100|{rest}", "AE")
            copies[0].settle()
            for copy in copies[: 1 if CONTROL else 2]:
                for shares in (200, 900):
                    copy.send(f"571=R{account}|487=2|32={shares}|{rest}", "AE")
                    time.sleep(random.uniform(0.001, 0.008))
            for copy in copies:
                copy.settle()
        assert not any(copy.rejects() for copy in copies) and all(copy.log_out() for copy in copies)
        wrong = [seen for seen in map(cluster.see, ACCOUNTS) if seen.positions != {"IBM": 900} and not seen.flagged]
        check(not wrong, f"after both Logouts, {len(wrong)} of {len(ACCOUNTS)} are wrong: {wrong and wrong[0]}")


run(main)
