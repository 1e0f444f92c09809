"""A FIX fill comes again in `executions` under another source, with the same ExecID, date, account, side and figures, and no time (A) or one cut to the minute (B).
It is booked twice with no flag. The known issue names only copies that differ in ExecID or trade date, or are numbered.
Cause: OtherSources.areOne wants times within a second, also if the copy states none. In the control the copies have the fill's time."""
from venue import CONTROL, Cluster, Venue, check, day, fill, run, stamp

MINUTE = stamp(-120)[:14]


def main():
    with Cluster() as cluster:
        venue, date = Venue(cluster).log_on(), day(0, "%Y-%m-%d")
        minute = f"{MINUTE[:4]}-{MINUTE[4:6]}-{MINUTE[6:8]}T{MINUTE[9:]}"
        for account, when in dict(A={}, B=dict(time=minute + ":00Z")).items():
            venue.send(fill("T" + account, account, when=f"75={day()}|60={MINUTE}:30|"))
            venue.settle()
            row = dict(source="file", trade_date=date, exec_id="T" + account, account=account, side="buy")
            row |= dict(instrument="IBM", quantity="100", price="50")
            cluster.post("executions", row | (dict(time=minute + ":30Z") if CONTROL else when))
            seen = cluster.see(account)
            check(seen.flagged or seen.positions == {"IBM": 100}, f"one trade of 100: {seen}")


run(main)
