#!/usr/bin/env python3
"""Publishes a price feed to Shortfall over HTTP, with only the standard library.

Its source is a file of INSTRUMENT,PRICE lines that another program appends to. For a real feed, keep Feed and
Publisher, and replace follow().
"""

import argparse
import http.client
import json
import re
import ssl
import sys
import threading
import time
from datetime import datetime, timezone
from decimal import Decimal, InvalidOperation
from pathlib import Path
from urllib.parse import urlsplit

# The time between messages counts toward the age of every answer, so it must stay under 50 ms.
INTERVAL_S = 0.02
RETRY_S = 0.25
IMPOSSIBLE_PRICE = re.compile(r"the tick for (.+) has the price (-?[0-9.]+),")


class Feed:
    """Holds each instrument's last tick and the watermark. Times are datetimes with a zone."""

    def __init__(self, name):
        self.name = name
        self._lock = threading.Lock()
        self._ticks = {}
        self._withdrawn = {}
        self._changed = {}
        self._watermark = None

    def tick(self, instrument, price, source_time):
        with self._lock:
            last = self._ticks.get(instrument)
            if last is None or source_time >= last[1]:
                self._ticks[instrument] = (price, source_time)
                for names in self._changed.values():
                    names.add(instrument)

    def complete_to(self, source_time):
        """Promises that tick() has had all that the source published up to this time."""
        with self._lock:
            self._watermark = source_time

    def withdraw(self, instrument, price):
        """Leaves a last tick at this price out of images, and says whether there was one."""
        with self._lock:
            last = self._ticks.get(instrument)
            if last is None or Decimal(last[0]) != price:
                return False
            self._withdrawn[instrument] = last
            return True

    def next_message(self, reader, image):
        """Returns the ticks that a reader has not had, or for an image all of them. None before the first watermark."""
        with self._lock:
            if self._watermark is None:
                return None
            ticks = {name: self._ticks[name] for name in (self._ticks if image else self._changed[reader])}
            if image:
                ticks = {name: tick for name, tick in ticks.items() if self._withdrawn.get(name) != tick}
            self._changed[reader] = set()
            watermark = self._watermark
        rows = [{"instrument": name, "price": str(price), "time": at.isoformat()} for name, (price, at) in ticks.items()]
        return {"feed": self.name, "image": image, "time": watermark.isoformat(), "ticks": rows}


class Publisher(threading.Thread):
    """Sends a feed to one node. Each node has a thread of its own, so that a dark site delays no other."""

    def __init__(self, feed, url, token, ca_file):
        super().__init__(daemon=True)
        self.feed = feed
        self.url = url
        self.headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        address = urlsplit(url)
        if address.scheme == "https":
            context = ssl.create_default_context(cafile=ca_file)
            self.connection = http.client.HTTPSConnection(address.netloc, timeout=5, context=context)
        elif address.scheme == "http":
            self.connection = http.client.HTTPConnection(address.netloc, timeout=5)
        else:
            raise ValueError(f"{url} does not start with http:// or https://")

    def run(self):
        sequence = 0
        image = True
        last_problem = None
        while True:
            pause = INTERVAL_S
            if message := self.feed.next_message(self, image):
                sequence += 1
                status, problem = self.post({**message, "sequence": sequence})
                if problem != last_problem:
                    print(f"{self.url}: {problem or 'publishing again'}", file=sys.stderr)
                last_problem = problem
                # At a 503 the site's other shards may have the message, and need the next one on time. A shard that
                # missed it answers 409 when it is back. After that or any other failure, an image makes up for all.
                image = status not in (200, 503)
                # An image without a refused price makes only its holders stale, and not the whole feed's.
                refused = IMPOSSIBLE_PRICE.search(problem or "")
                if status not in (200, 409, 503) and not (refused and self.feed.withdraw(refused[1], Decimal(refused[2]))):
                    pause = RETRY_S
            time.sleep(pause)

    def post(self, message):
        """Returns the reply's status, or None if there was no reply, and what went wrong, if anything did."""
        try:
            self.connection.request("POST", "/v1/prices", json.dumps(message).encode(), self.headers)
            reply = self.connection.getresponse()
            body = reply.read().decode().strip()
            return reply.status, None if reply.status == 200 else f"{reply.status} {body}"
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            return None, repr(error)


def follow(path, feed):
    """Gives the feed each line of a file as it is appended, dated when it is read.

    A file has no heartbeat, so this can't tell a quiet market from a writer that has died. A real source has times
    and heartbeats of its own: pass those to tick() and complete_to().
    """
    with open(path, encoding="utf-8") as source:
        unfinished = ""
        while True:
            now = datetime.now(timezone.utc)
            *lines, unfinished = (unfinished + source.read()).split("\n")
            # Only an instrument's last line is a tick, as at equal times a node takes the higher price.
            for instrument, price in dict(parse(line) for line in lines if line.strip()).items():
                feed.tick(instrument, price, now)
            feed.complete_to(now)
            time.sleep(INTERVAL_S / 2)


def parse(line):
    """Raises on a bad line, because a feed that skipped one would pass an old price off as fresh."""
    instrument, _, price = line.rpartition(",")
    try:
        if instrument.strip() and Decimal(price).is_finite():
            return instrument.strip(), Decimal(price)
    except InvalidOperation:
        pass
    raise ValueError(f"{line!r} is not INSTRUMENT,PRICE")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source", type=Path, help="the file to follow")
    parser.add_argument("urls", nargs="+", metavar="URL", help="one node at each site")
    parser.add_argument("--feed", default="main", help="the name in the instruments' feed column")
    parser.add_argument("--token-file", type=Path, required=True, help="holds an API token with the role prices")
    parser.add_argument("--ca-file", help="the cluster's tls/ca.crt, for https")
    args = parser.parse_args()
    feed = Feed(args.feed)
    try:
        token = args.token_file.read_text().strip()
        for url in args.urls:
            Publisher(feed, url, token, args.ca_file).start()
        follow(args.source, feed)
    except (OSError, ValueError) as error:
        sys.exit(f"feed.py: {error}")
    except KeyboardInterrupt:
        pass


if __name__ == "__main__":
    main()
