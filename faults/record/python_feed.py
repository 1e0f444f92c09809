"""A feed by the Python client: python_feed.py TOKEN_FILE T0 LOG CA URL... CLK's price is the time of its tick, which LOG keeps."""
import sys
import time
from datetime import datetime, timezone
from decimal import Decimal

import margin_model
from rig import python_client


t0, log = float(sys.argv[2]), open(sys.argv[3], "w", buffering=1)
client = python_client().Client(
    sys.argv[5:], open(sys.argv[1]).read(), ca_file=None if sys.argv[4] == "-" else sys.argv[4]
)
feed, step = client.feed("main"), -1
while True:
    t = time.time()
    at, ms = datetime.fromtimestamp(t, timezone.utc), int((t - t0) * 1000)
    feed.tick("CLK", Decimal(ms), at)
    if step != (step := ms // 100):
        for name, price in margin_model.market(step).items():
            feed.tick(name, Decimal(price), at)
    feed.complete_to(at)
    log.write(f"{ms}\n")
    time.sleep(0.008)
