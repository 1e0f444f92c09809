"""A correction with a commission in percent comes before its trade, and is held. Then come the trade and, just behind it, a bust with the corrected price.
The bust is rejected for its figures, and the busted shares stay, flagged. 0.4.0 books it.
Cause: Planner.addHeld puts a held correction at the end of its trade's batch, behind the bust. In the control the trade is saved before the bust is sent."""
from venue import CONTROL, Cluster, Venue, check, day, fill, run, stamp

WHEN = f"75={day()}|60={stamp(-9)}|"
CHARGE = "12=0.001|13=2|"


def main():
    with Cluster(accounts="ABCDEF") as cluster:
        venue = Venue(cluster).log_on()
        for account in cluster.names:
            venue.send(fill("C" + account, account, 100, 60, kind=f"150=G|19=T{account}|", order=account, tail=CHARGE))
        venue.settle()
        for account in cluster.names:
            venue.send(fill("T" + account, account, 100, 50, order=account, when=WHEN, tail=CHARGE))
            if CONTROL:
                venue.settle()
            venue.send(fill("H" + account, account, 100, 60, kind=f"150=H|19=T{account}|", order=account))
        venue.settle()
        for account in cluster.names:
            check(not (seen := cluster.see(account)).positions and not seen.flagged, f"the trade is busted: {seen}")


run(main)
