"""After a power cut two sites return, and one's clock goes on from the moment of the cut, as on a host with no running hardware clock.
A price by hand whose good_until passed during the outage is served as fresh, also by the node whose clock is right.

Promise: "A price set by hand is stale unless it states a good_until that is still to come", and "A stepped clock makes answers
stale, never falsely fresh" (promises.md). Only one clock is ever wrong.
Cause: of two clocks that differ, Timekeeper.likelier dates the journal by the earlier, and a price by hand lapses only by the
journal's time. No answer is marked stale while the node knows that the clocks disagree.
"""
import sys
import time
from hosts import Hosts, brief, iso
from smallrig import CONTROL, until

with Hosts() as c:
    c.post(
        "instruments",
        [dict(instrument="K", kind="stock", price="100", feed="manual", good_until=iso(15), stated_at=iso())],
    )
    lapses = time.time() + 15
    c.post("accounts", [dict(account="A")])
    c.post("fills", [dict(source="s", sequence=1, account="A", instrument="K", quantity=100, price="100", time=iso())])
    assert not c.get("accounts/A")["stale"]
    for n in c.names:
        c.kill(n)
    time.sleep(20)
    c.step(["b1"], 0 if CONTROL else -20)
    for n in ("a1", "b1"):
        c.start(n)
    for n in ("a1", "b1"):
        until(lambda: c.call(n, "/readyz")[0], 30, "a start")
    for n in ("a1", "b1"):
        assert (done := c.cli("attest", n, "--reason", "power cut; this is its own disk")).returncode == 0, done
    c.ready()
    time.sleep(2)
    answers = [(n, round(time.time() - lapses, 1), brief(c.get("accounts/A", n))) for n in ("a1", "b1")]
for n, late, a in answers:
    print(f"{n}, {late} s after good_until: {a}")
sys.exit(any(not a["stale"] for _, _, a in answers))
