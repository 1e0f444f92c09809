#!/usr/bin/env python3
"""Publishes a price feed to Shortfall with the Python client.

Its source is a file of INSTRUMENT,PRICE lines that another program appends to. For a real feed, replace follow().
"""

import argparse
import sys
import time
from datetime import datetime, timezone
from decimal import Decimal, InvalidOperation
from pathlib import Path

from shortfall import Client, Feed

POLL_S = 0.01


def follow(path: Path, feed: Feed) -> None:
    """Gives the feed each line of a file as it is appended, dated when it is read.

    A file has no heartbeat, so this can't tell a quiet market from a writer that has died. A real source has times
    and heartbeats of its own: pass those to tick() and complete_to().
    """
    with open(path, encoding="utf-8") as source:
        unfinished = ""
        while True:
            now = datetime.now(timezone.utc)
            *lines, unfinished = (unfinished + source.read()).split("\n")
            for instrument, price in dict(parse(line) for line in lines if line.strip()).items():
                feed.tick(instrument, price, now)
            feed.complete_to(now)
            time.sleep(POLL_S)


def parse(line: str) -> tuple[str, Decimal]:
    """Raises on a bad line, because a feed that skipped one would pass an old price off as fresh."""
    instrument, _, price = line.rpartition(",")
    try:
        if instrument.strip() and Decimal(price).is_finite():
            return instrument.strip(), Decimal(price)
    except InvalidOperation:
        pass
    raise ValueError(f"{line!r} is not INSTRUMENT,PRICE")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source", type=Path, help="the file to follow")
    parser.add_argument("urls", nargs="+", metavar="URL", help="one node at each site")
    parser.add_argument("--feed", default="main", help="the name in the instruments' feed column")
    parser.add_argument("--token-file", type=Path, required=True, help="holds an API token with the role prices")
    parser.add_argument("--ca-file", help="the cluster's tls/ca.crt, for https")
    args = parser.parse_args()
    try:
        with Client(args.urls, args.token_file.read_text(), ca_file=args.ca_file) as client:
            follow(args.source, client.feed(args.feed))
    except (OSError, ValueError) as error:
        sys.exit(f"feed.py: {error}")
    except KeyboardInterrupt:
        pass


if __name__ == "__main__":
    main()
