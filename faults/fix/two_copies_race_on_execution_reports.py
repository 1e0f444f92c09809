"""Two copies of a drop copy, at two sites, bring the same ExecutionReports within milliseconds of each other: a fill of 100, and corrections to 200 and then to 900
that name it and repeat its TransactTime. Nothing fails. Right (fix-reports.md: such corrections "stand in the order in which they were first sent"): every account holds
900, or is flagged. In the control there is no second copy."""
import random
import threading
import time
from venue import CONTROL, Cluster, Venue, check, day, fill, run, stamp

WHEN = f"75={day()}|60={stamp(-60)}|"
ACCOUNTS = [f"A{n}" for n in range(600)]


def report(venue, account):
    for number, shares in enumerate((100, 200, 900)):
        kind = f"150=G|19={account}-0|" if number else "150=F|"
        venue.send(fill(f"{account}-{number}", account, shares, kind=kind, order=account, when=WHEN))
        time.sleep(random.choice((0, random.uniform(0, 0.015))))


def main():
    with Cluster(accounts=ACCOUNTS) as cluster:
        venues = [Venue(cluster).log_on(node) for node in ("a1", "b1")[: 1 if CONTROL else 2]]
        for account in ACCOUNTS:
            threads = [threading.Thread(target=report, args=(venue, account)) for venue in venues]
            for thread in threads:
                thread.start()
            for thread in threads:
                thread.join()
        for venue in venues:
            venue.settle()
            assert not venue.rejects()
        time.sleep(1)
        wrong = [seen for seen in map(cluster.see, ACCOUNTS) if not seen.flagged and seen.positions != {"IBM": 900}]
        check(
            not wrong, f"{len(wrong)} of {len(ACCOUNTS)} accounts are wrong with no flag: {wrong[0] if wrong else ''}"
        )


run(main)
