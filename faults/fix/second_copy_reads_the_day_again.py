"""Two copies of a drop copy, at a1 and c1, have had 3,000 trades. The one at c1 loses its connection for a moment, in which 40 more are made.
The node then asks it for the whole day again. The venue resends 500 reports a second, so every account is flagged for seconds, though a1 has all.
Right: no flag, as the 40 reports take a tenth of a second. Cause: the Logon is compared with the other copy's bookmark, whose number is nearer.
In the control no trade is made while the copy is away."""
import threading
import time
from venue import CONTROL, Cluster, Venue, check, fill, run


def main():
    with Cluster() as cluster:
        returning = Venue(cluster).log_on("c1")
        time.sleep(9)  # So its numbers are a few heartbeats ahead.
        steady = Venue(cluster).log_on("a1")
        time.sleep(3)

        def trade(name):
            body = fill(name, "A", 1)
            steady.send(body)
            returning.send(body)

        def resend_at_a_pace(first, last):
            for start in range(first, last + 1, 10):
                returning.resend(start, min(last, start + 9))
                time.sleep(0.02)

        for i in range(3000):
            trade(f"D{i}")
            time.sleep(0.001)
        steady.settle()
        returning.settle()
        time.sleep(6)
        assert not (seen := cluster.see("B")).flagged, seen
        returning.on_resend = lambda *span: threading.Thread(target=resend_at_a_pace, args=span, daemon=True).start()
        returning.drop()
        for i in range(0 if CONTROL else 40):
            trade(f"E{i}")
        steady.settle()
        returning.log_on("c1")
        began, flagged = time.monotonic(), []
        while time.monotonic() - began < 10:
            if (seen := cluster.see("B")).flagged:
                flagged.append((round(time.monotonic() - began, 1), seen.reasons[0][:170]))
            time.sleep(0.1)
        returning.settle()
        assert cluster.see("A").positions == {"IBM": 3000 if CONTROL else 3040}
        check(not flagged, f"it was asked for {returning.requests}. First and last flag: {flagged[:1] + flagged[-1:]}")


run(main)
