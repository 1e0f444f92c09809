"""Two of the firm's accounts trade with each other under one ExecID. Each side's bust has an ExecID of its own, and both come before the trade.
Both busts are booked and both accounts are flat, but A stays flagged for B's bust. 0.4.0 flags nobody.
Cause: Strays keeps one amendment for a source and ExecID, and flags any other account that gets the trade, although its own bust was waiting.
In the control the trade comes first, and the busts share an ExecID."""
from venue import CONTROL, Cluster, Venue, check, day, fill, run, stamp

WHEN = f"75={day()}|60={stamp(-9)}|"


def main():
    with Cluster() as cluster:
        venue, sides = Venue(cluster).log_on(), (("A", 1), ("B", 2))
        trades = [fill("X", account, side=side, when=WHEN) for account, side in sides]
        busts = [
            fill("H" if CONTROL else "H" + account, account, side=side, kind="150=H|19=X|", when=WHEN)
            for account, side in sides
        ]
        for body in trades + busts if CONTROL else busts + trades:
            venue.send(body)
            venue.settle()
        for account in "AB":
            check(not (seen := cluster.see(account)).positions and not seen.flagged, f"all is booked: {seen}")


run(main)
