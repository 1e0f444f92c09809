"""Two copies of a drop copy carry a trade capture of 100 shares, its correction to 200, and a second correction to 900. The corrections keep the
trade's TradeReportID and TransactTime. The copy at a1 brings all three. The one at c1 sends each a moment later, and c1 is killed before the last.
The first correction is booked again, and stands: 200 shares for 900, with no flag. Right: 900, or a flag.
Cause: a correction with no id of its own counts as new if its SendingTime is later, and each copy has its own SendingTimes.
--two-senders uses two sessions of one source instead, and gives each correction its own TradeReportID. In the control the second copy does not lag."""
import sys
import time
from venue import CONTROL, Cluster, Venue, day, run, stamp

TWO_SENDERS = "--two-senders" in sys.argv


def main():
    with Cluster({"VENUE": "", "BACKUP": ""}) as cluster:
        prompt = Venue(cluster).log_on("a1")
        late = Venue(cluster, "BACKUP" if TWO_SENDERS else "VENUE").log_on("c1")
        time.sleep(3)
        when = f"75={day()}|60={stamp()}|"

        def send(step, *copies):
            name = f"571=R{step}|572=R0|" if TWO_SENDERS and step else "571=R0|"
            body = f"{name}487={2 * bool(step)}|17=T|55=IBM|32={(100, 200, 900)[step]}|31=50|{when}552=1|54=1|37=O|1=A|"
            for copy in copies:
                copy.send(body, "AE")
            for copy in copies:
                copy.settle()
            time.sleep(0.3)

        send(0, prompt, late)
        send(1, prompt, *[late] * CONTROL)
        send(2, prompt)
        assert (seen := cluster.see("A", "a1")).positions == {"IBM": 900} and not seen.flagged, seen
        if not CONTROL:
            send(1, late)
        assert not prompt.rejects() + late.rejects(), prompt.rejects() + late.rejects()
        cluster.expect("A", {"IBM": 900}, "with every node up", "a1")
        cluster.kill("c1")
        time.sleep(8)
        prompt.settle()
        cluster.expect("A", {"IBM": 900}, "8 s after c1 was killed", "a1")


run(main)
