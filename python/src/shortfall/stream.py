"""Follows the shortfall stream."""

import time
from collections.abc import Iterator
from decimal import Decimal

from shortfall.answers import UNKNOWN_AGE_MS
from shortfall.events import Event, event_of
from shortfall.follower import Follower, Received
from shortfall.session import Session
from shortfall.sites import Parameters, Sites
from shortfall.stream_order import StreamOrder

# A node sends a heartbeat at least every 50 ms.
MISSED_HEARTBEAT_S = 0.1
MOST_QUEUED_EVENTS = 1000


class Stream(Iterator[Event]):
    """An iterator of events, for one thread. It ends when it or its client is closed."""

    def __init__(
        self, sites: Sites, session: Session, order: StreamOrder, cursor: str | None, updates: Decimal | None
    ) -> None:
        self._order = order
        self._sites = sites
        self._session = session
        self._updates = updates
        self._given_cursor = cursor
        unknown = {"price_age_ms": UNKNOWN_AGE_MS, "stale": False, "reasons": []}
        self._heartbeat = Received("heartbeat", cursor, unknown, time.monotonic())
        self._follower = Follower(sites, "/v1/shortfalls/stream", cursor, self._parameters, MOST_QUEUED_EVENTS)

    def __enter__(self) -> "Stream":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._follower.close()

    def __next__(self) -> Event:
        self._sites.require_own_process()
        while self._follower.is_open():
            if correction := self._order.correction(self._given_cursor):
                return correction
            item = self._take()
            now = time.monotonic()
            event = event_of(item.kind, self._given_cursor, item.data, now - item.sent_at)
            if event and (ordered := self._order.in_order(event, now)):
                return ordered
        raise StopIteration

    def _take(self) -> Received:
        item = self._follower.take(MISSED_HEARTBEAT_S)
        if item is None:
            # The last heartbeat is given again with a greater age, so a caller sees silence turn the stream stale.
            return self._heartbeat
        if item.kind == "heartbeat":
            self._heartbeat = item
        self._given_cursor = item.cursor
        self._session.advance(item.data["token"])
        return item

    def _parameters(self, cursor: str | None) -> Parameters:
        # With a read token, a node would replace the older events of a resumed stream by a gap.
        after = None if cursor else self._session.tokens()
        return {"last_event_id": cursor, "after": after, "updates": self._updates}
