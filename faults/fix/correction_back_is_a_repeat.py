"""A venue keeps one TradeReportID and TransactTime for a trade, and corrects it to 900, to 150, and back to 900.
The last is taken for a repeat of the first, so 150 stands, unflagged. The control's last correction is to 800."""
from venue import CONTROL, Cluster, Venue, day, run, stamp


def main():
    with Cluster() as cluster:
        venue, when, last = Venue(cluster).log_on(), stamp(-60), 800 if CONTROL else 900
        for kind, quantity in ((0, 100), (2, 900), (2, 150), (2, last)):
            venue.send(
                f"571=R1|487={kind}|17=E1|55=IBM|32={quantity}|31=50|75={day()}|60={when}|552=1|54=1|37=O|1=A|", "AE"
            )
            venue.settle()
        cluster.expect("A", {"IBM": last}, "after three corrections")


run(main)
