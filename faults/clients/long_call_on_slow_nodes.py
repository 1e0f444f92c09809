"""A call within the limit on rows succeeds on a cluster that is slow and has no other fault.
The nodes run for a tenth of the time. A call of 100,000 accounts gets 503 three times, although rows are being saved all along.
Right: 200. Cause: a call has 4 s however many rows it has. The control sends calls of 500 rows to nodes that are as slow."""
import threading
import time

from clientrig import CONTROL, Cluster, run


def slow_down(c, done):
    while not done.is_set():
        c.pause(*c.nodes)
        time.sleep(0.045)
        c.resume(*c.nodes)
        time.sleep(0.005)


def case():
    rows = [dict(account="A%d" % i, house_multiplier="1.5") for i in range(100_000)]
    with Cluster() as c:
        c.post("accounts", [dict(account="W%d" % i) for i in range(2000)])
        done = threading.Event()
        slower = threading.Thread(target=slow_down, args=(c, done))
        slower.start()
        try:
            c.post("accounts", [dict(account="SMALL")])
            if CONTROL:
                for start in range(0, 10_000, 500):
                    c.post("accounts", rows[start : start + 500])
                return False, "20 calls of 500 rows were saved"
            replies = [c.call("a1", "/v1/accounts", rows, timeout=120) for _ in range(3)]
        finally:
            done.set()
            slower.join()
        assert all(code in (200, 503) for code, _ in replies), str(replies)[:500]
        c.get("accounts/A0")
        return all(code == 503 for code, _ in replies), str([(code, str(reply)[:150]) for code, reply in replies])


run(case)
