"""A Python client that holds some 700 read tokens fails every later call, for good: it can neither read nor send a fill.
It gets there by observing another client's token after each of that one's fills, with no call of its own in between.

Promise (docs/python-client.md): "read_tokens(), observe(*tokens): Carry what one client has seen to another."

Cause: Session keeps each token until a reply covers it, and Client._call puts all of them in the URL. Past the gateway's 16,384 bytes
for a request's line, every request is refused, so no reply ever covers them. With --control it observes 100 tokens.
"""
import sys

sys.dont_write_bytecode = True
from rig import CONTROL, Cluster, fill, run
from shortfall import Client


def case():
    with Cluster(shards=2) as c, Client(c.urls(), c.token) as sender, Client(c.urls(), c.token, timeout_s=5) as reader:
        c.stock()
        c.open_accounts(["LARCH"])
        for sequence in range(100 if CONTROL else 1000):
            sender.submit("fills", [fill(sequence, "LARCH")])
            reader.observe(*sender.read_tokens())
        held, failures = len(reader.read_tokens()), []
        for call in [
            lambda: reader.read("LARCH"),
            lambda: reader.submit("fills", [fill(5000, "LARCH")]),
            lambda: reader.read("LARCH"),
        ]:
            try:
                call()
            except Exception as failure:
                failures.append(f"{type(failure).__name__}: {str(failure)[:80]}")
        return bool(failures), f"holding {held} tokens, {len(failures)} of 3 calls failed: {failures}"


run(case)
