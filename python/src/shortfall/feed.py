"""Publishes a price feed."""

import threading
import time
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from typing import NamedTuple

from urllib3.exceptions import HTTPError

from shortfall.answers import Json
from shortfall.errors import Rejected
from shortfall.sites import LOG, SiteFailure, Sites, encode, with_zone

# The time between messages counts toward the age of every answer, so it must stay under 50 ms.
INTERVAL_S = 0.02
RETRY_S = 0.25
SILENCE_S = 5.0
# The greatest feed_clock_error_ms that a cluster can have.
MOST_CLOCK_ERROR = timedelta(milliseconds=125)
EARLIEST = datetime(1970, 1, 1, tzinfo=timezone.utc)


class _Tick(NamedTuple):
    time: datetime
    price: Decimal
    # At a node the higher of two prices for one time wins, so a lower one is dated a nanosecond after the one that it follows.
    # That is done here, since the nodes get different selections of the ticks.
    later_ns: int = 0

    def dated(self) -> datetime | str:
        if not self.later_ns:
            return self.time
        whole = self.time + timedelta(microseconds=self.later_ns // 1000)
        return f"{whole:%Y-%m-%dT%H:%M:%S.%f}{self.later_ns % 1000:03}Z"


class _Node:
    """What the feed owes one node."""

    def __init__(self) -> None:
        self.sequence = 1
        self.owes_image = True
        self.unsent: set[str] = set()
        # By instrument, the price that the node last refused. Images leave these out, so that only their holders are stale.
        self.refused: dict[str, Decimal] = {}
        self.on_trial = ""


def _checked(source_time: datetime) -> datetime:
    """A tick that was dated in the future would hide every true one until then."""
    if with_zone(source_time) > datetime.now(timezone.utc) + MOST_CLOCK_ERROR:
        raise ValueError(f"the time {source_time} is in the future")
    if source_time < EARLIEST:
        raise ValueError(f"the time {source_time} is before 1970")
    return source_time.astimezone(timezone.utc)


class Feed:
    """Sends each instrument's latest tick to each node. Each node has a thread, so that a dark site delays no other."""

    def __init__(self, sites: Sites, name: str) -> None:
        self._sites = sites
        self._name = name
        self._lock = threading.Lock()
        self._ticks: dict[str, _Tick] = {}
        self._nodes = {url: _Node() for url in sites.urls}
        self._watermark: datetime | None = None
        self._closed = False
        for url in self._nodes:
            threading.Thread(target=self._publish, args=(url,), name="shortfall-feed", daemon=True).start()

    def __enter__(self) -> "Feed":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._closed = True

    def tick(self, instrument: str, price: Decimal, source_time: datetime) -> None:
        """Of two ticks with the same time the second is a correction, and stands."""
        self._sites.require_own_process()
        if not (isinstance(instrument, str) and instrument and instrument.isprintable()):
            raise ValueError(f"{instrument!r} is not the name of an instrument")
        if not price.is_finite():
            raise ValueError(f"the price of {instrument} is {price}")
        tick = _Tick(_checked(source_time), price)
        with self._lock:
            last = self._ticks.get(instrument, tick)
            if tick.time == last.time:
                tick = tick._replace(later_ns=last.later_ns + (price < last.price))
            if tick.time >= last.time:
                self._ticks[instrument] = tick
                for node in self._nodes.values():
                    node.unsent.add(instrument)

    def complete_to(self, source_time: datetime) -> None:
        """Promises that `tick` has had all that the source published up to this time. Nothing is sent until the first call."""
        with self._lock:
            self._watermark = _checked(source_time)

    def _publish(self, url: str) -> None:
        node = self._nodes[url]
        last_problem = None
        while not (self._closed or self._sites.closed.is_set()):
            pause_s, problem = INTERVAL_S, None
            if message := self._next_message(node):
                try:
                    self._send(url, node, message)
                except SiteFailure as failure:
                    # The site's other shards may have the message, and need the next one on time. A shard that missed
                    # it answers 409 when it is back.
                    problem = str(failure)
                except (HTTPError, Rejected) as failure:
                    node.owes_image, problem = True, str(failure)
                    if not (isinstance(failure, Rejected) and failure.status == 409):
                        pause_s = RETRY_S
                node.sequence += 1
            if problem != last_problem:
                LOG.warning("feed %s at %s: %s", self._name, url, problem or "publishing again")
            last_problem = problem
            time.sleep(pause_s)

    def _send(self, url: str, node: _Node, message: Json) -> None:
        """Sends the message again without each row that the node refuses. A refusal does not use up its number."""
        while True:
            try:
                self._sites.request(url, "/v1/prices", {}, encode(message), SILENCE_S)
                return
            except Rejected as failure:
                if failure.row is None:
                    raise
                row = message["ticks"].pop(failure.row - 1)
                name = row["instrument"]
                node.refused[name] = row["price"]
                if name != node.on_trial:
                    LOG.warning("feed %s at %s leaves out %s: %s", self._name, url, name, failure)
                    if not message["image"]:
                        # Only an image tells the node that the instrument's last price no longer holds.
                        node.owes_image = True
                        message = self._next_message(node) or message

    def _next_message(self, node: _Node) -> Json | None:
        with self._lock:
            watermark = self._watermark
            if watermark is None:
                return None
            # One refused instrument in each message gets another try, so that many bad ones can't hold up the rest.
            node.on_trial = next((name for name, price in node.refused.items() if self._ticks[name].price != price), "")
            node.refused.pop(node.on_trial, None)
            image, node.owes_image = node.owes_image, False
            names = self._ticks.keys() if image else node.unsent | ({node.on_trial} - {""})
            ticks = [(name, self._ticks[name]) for name in names if name not in node.refused]
            node.unsent.clear()
        rows = [{"instrument": name, "price": tick.price, "time": tick.dated()} for name, tick in ticks]
        return {"feed": self._name, "sequence": node.sequence, "image": image, "time": watermark, "ticks": rows}
