"""Follows the shortfall stream, and resumes it at another site after a failure."""

import json
import queue
import threading
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from decimal import Decimal

from urllib3.exceptions import HTTPError

from shortfall.answers import UNKNOWN_AGE_MS, Json
from shortfall.events import Event, event_of
from shortfall.node_clock import NodeClock
from shortfall.session import Session
from shortfall.sites import RETRY_S, SiteFailure, Sites, is_adrift
from shortfall.stream_order import StreamOrder

# A node sends a heartbeat at least every 50 ms.
MISSED_HEARTBEAT_S = 0.1
SILENCE_S = 1.0
# A stream's first heartbeats are adrift too, until every shard has given its list.
ADRIFT_S = 0.25
MOST_QUEUED_EVENTS = 1000


@dataclass(frozen=True)
class _Received:
    kind: str
    cursor: str | None
    data: Json
    sent_at: float


class Stream(Iterator[Event]):
    """An iterator of events, for one thread. It ends when it or its client is closed."""

    def __init__(
        self, sites: Sites, session: Session, order: StreamOrder, cursor: str | None, updates: Decimal | None
    ) -> None:
        self._order = order
        self._sites = sites
        self._session = session
        self._updates = updates
        self._received_cursor = self._given_cursor = cursor
        unknown = {"price_age_ms": UNKNOWN_AGE_MS, "stale": False, "reasons": []}
        self._heartbeat = _Received("heartbeat", cursor, unknown, time.monotonic())
        self._queue: queue.Queue[_Received | Exception] = queue.Queue(MOST_QUEUED_EVENTS)
        self._closed = False
        threading.Thread(target=self._follow, name="shortfall-stream", daemon=True).start()

    def __enter__(self) -> "Stream":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._closed = True

    def __next__(self) -> Event:
        self._sites.require_own_process()
        while self._is_open():
            if correction := self._order.correction(self._given_cursor):
                return correction
            item = self._take()
            now = time.monotonic()
            event = event_of(item.kind, self._given_cursor, item.data, now - item.sent_at)
            if event and (ordered := self._order.in_order(event, now)):
                return ordered
        raise StopIteration

    def _take(self) -> _Received:
        try:
            item = self._queue.get(timeout=MISSED_HEARTBEAT_S)
        except queue.Empty:
            # The last heartbeat is given again with a greater age, so a caller sees silence turn the stream stale.
            return self._heartbeat
        if isinstance(item, Exception):
            self.close()
            raise item
        if item.kind == "heartbeat":
            self._heartbeat = item
        self._given_cursor = item.cursor
        self._session.advance(item.data["token"])
        return item

    def _is_open(self) -> bool:
        return not (self._closed or self._sites.closed.is_set())

    def _follow(self) -> None:
        while self._is_open():
            for url in self._sites.in_order():
                try:
                    self._follow_at(url)
                    return
                except (HTTPError, SiteFailure) as failure:
                    self._sites.failed(url, failure)
                except Exception as failure:
                    self._put(failure)
                    return
            time.sleep(RETRY_S)

    def _follow_at(self, url: str) -> None:
        """Returns only once the stream is closed."""
        # With a read token, a node would replace the older events of a resumed stream by a gap.
        after = None if self._received_cursor else self._session.tokens()
        parameters = {"last_event_id": self._received_cursor, "after": after, "updates": self._updates}
        sent_at = time.monotonic()
        response = self._sites.request(url, "/v1/shortfalls/stream", parameters, None, SILENCE_S, stream=True)
        trusted_at = time.monotonic()
        clock = NodeClock(sent_at, trusted_at)
        try:
            for fields in server_sent_events(response.stream()):
                if not self._is_open():
                    return
                data = json.loads(fields["data"])
                if fields["event"] == "error":
                    raise SiteFailure(data["error"])
                if fields["event"] == "heartbeat":
                    # Later events were sent after this one.
                    sent_at = clock.sent_at(data["sent_ms"], time.monotonic())
                    if not is_adrift(data):
                        trusted_at = time.monotonic()
                    elif time.monotonic() - trusted_at > ADRIFT_S:
                        if self._sites.should_leave(url):
                            raise SiteFailure("the node is out of touch with a shard's leader")
                        trusted_at = time.monotonic()
                self._received_cursor = fields["id"]
                self._put(_Received(fields["event"], fields["id"], data, sent_at))
        finally:
            response.close()
        raise SiteFailure("the node ended the stream")

    def _put(self, item: _Received | Exception) -> None:
        while self._is_open():
            try:
                self._queue.put(item, timeout=SILENCE_S)
                return
            except queue.Full:
                continue


def server_sent_events(chunks: Iterable[bytes]) -> Iterator[dict[str, str]]:
    """Splits a node's stream into events. One that the connection cut short is dropped, and comes again on resuming."""
    unfinished = bytearray()
    for chunk in chunks:
        searched = max(0, len(unfinished) - 1)
        unfinished += chunk
        while (end := unfinished.find(b"\n\n", searched)) >= 0:
            lines = (line.partition(": ") for line in unfinished[:end].decode().split("\n"))
            yield {name: value for name, _, value in lines}
            del unfinished[: end + 2]
            searched = 0
