"""A statement that was given up half way goes on booking, and undoes a later, acknowledged statement that had no breaks in those accounts.

Many accounts hold 10 ELM, as yesterday's statement said.
A wrong statement (20 each) is applied at c1, which is paused once the first account has changed. The caller closes its
connection and applies a corrected statement for ten of them (10 each, the same cut-off) at a1. That is acknowledged, and they hold 10.
When c1 runs again, within its own 4 s for a write, those that it had not reached go to 20, with no flag.
Promise: docs/promises.md, "The late copy of a call that timed out never undoes a later acknowledged change".
Cause: Reconciler.book sends batch after batch without asking whether the caller waits. It counts on a later statement to void them, but
Reconciler.adjustments sends nothing for an account with no breaks, and a repeated cut-off voids nothing.
--control: the corrected statement says 30, so that it has a break in every account."""
import http.client
import json
import signal
import time
from collections import Counter
from oprig import CONTROL, Cluster, iso, run, say, until

NAMES = ["A%05d" % i for i in range(8000)]
CORRECTED = NAMES[::800]
RIGHT = 30 if CONTROL else 10


def case():
    with Cluster() as c:
        c.up().book(["OTHER"])
        opened, cut_off = iso(-3 * 86400), iso(-3600)
        for at in range(0, len(NAMES), 2000):
            some = NAMES[at : at + 2000]
            c.post("accounts", [dict(account=a, cash="1000", as_of=opened) for a in some])
            c.post("positions", [dict(account=a, instrument="ELM", quantity=10, as_of=opened) for a in some])

        def statement(shares, names, as_of=cut_off):
            return dict(
                operator="ops",
                reason="statement of %d" % shares,
                as_of=as_of,
                cash=[dict(account=a, amount="1000") for a in names],
                positions=[dict(account=a, instrument="ELM", quantity=shares) for a in names],
            )

        def changed(account):
            return c.answer(account)["equity"] == "3000.00"

        c.post("reconcile/apply", statement(10, CORRECTED, iso(-86400)))  # A first statement is always journaled.
        leader = c.leader()
        slow = "c1" if leader != "c1" else "b1"
        call = http.client.HTTPConnection("127.0.0.1", c.port(slow))
        call.request(
            "POST", "/v1/reconcile/apply", json.dumps(statement(20, NAMES)), {"Authorization": "Bearer " + c.token}
        )
        assert until(lambda: any(changed(a) for a in NAMES[1::2000]), 60, 0), "nothing was booked"
        c.procs[slow].send_signal(signal.SIGSTOP)
        paused = time.time()
        time.sleep(0.3)
        call.close()
        reply = c.post("reconcile/apply", statement(RIGHT, CORRECTED))
        say("the corrected statement is acknowledged, with", len(reply["breaks"]), "breaks")
        assert CONTROL or len(reply["breaks"]) < len(CORRECTED), "the pause came too late"
        right = "%d.00" % (1000 + 100 * RIGHT)
        sample = lambda: Counter((a["equity"], a["incomplete"]) for a in map(c.answer, CORRECTED))
        before = sample()
        assert set(before) == {(right, False)}, before
        c.procs[slow].send_signal(signal.SIGCONT)
        assert time.time() - paused < 3.5, "the machine is too busy"
        assert c.ready(slow)
        time.sleep(5)
        after = sample()
        return any(equity != right and not flagged for equity, flagged in after), (
            "in the corrected accounts, (equity, incomplete) was %s after the correction, and is %s once %s has returned"
            % (dict(before), dict(after), slow)
        )


run(case)
