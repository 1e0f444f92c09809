"""Reads a stream of server-sent events on a thread of its own, and resumes it at another site after a failure."""

import json
import queue
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

from urllib3.exceptions import HTTPError

from shortfall.answers import Json
from shortfall.node_clock import NodeClock
from shortfall.sites import RETRY_S, Parameters, SiteFailure, Sites, is_adrift

SILENCE_S = 1.0
# A stream's first heartbeats are adrift too, until every shard has given its list.
ADRIFT_S = 0.25


@dataclass(frozen=True)
class Received:
    kind: str
    cursor: str | None
    data: Json
    sent_at: float


class Follower:
    def __init__(
        self,
        sites: Sites,
        path: str,
        cursor: str | None,
        parameters: Callable[[str | None], Parameters],
        most_queued: int,
    ) -> None:
        """`parameters` gives those of a request that resumes from a cursor."""
        self._sites = sites
        self._path = path
        self._cursor = cursor
        self._parameters = parameters
        self._queue: queue.Queue[Received | Exception] = queue.Queue(most_queued)
        self._closed = False
        threading.Thread(target=self._follow, name="shortfall-stream", daemon=True).start()

    def close(self) -> None:
        self._closed = True

    def is_open(self) -> bool:
        return not (self._closed or self._sites.closed.is_set())

    def take(self, timeout_s: float) -> Received | None:
        """The next event, or None if none comes in time. Raises what has ended the stream."""
        try:
            item = self._queue.get(timeout=timeout_s)
        except queue.Empty:
            return None
        if isinstance(item, Exception):
            self.close()
            raise item
        return item

    def _follow(self) -> None:
        while self.is_open():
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
        sent_at = time.monotonic()
        response = self._sites.request(url, self._path, self._parameters(self._cursor), None, SILENCE_S, stream=True)
        trusted_at = time.monotonic()
        clock = NodeClock(sent_at, trusted_at)
        try:
            for fields in server_sent_events(response.stream()):
                if not self.is_open():
                    return
                data = json.loads(fields["data"])
                if fields["event"] == "error":
                    raise SiteFailure(data["error"])
                if "sent_ms" in data:
                    # Later events were sent after this one.
                    sent_at = clock.sent_at(data["sent_ms"], time.monotonic())
                    if not is_adrift(data):
                        trusted_at = time.monotonic()
                    elif time.monotonic() - trusted_at > ADRIFT_S:
                        if self._sites.should_leave(url):
                            raise SiteFailure("the node is out of touch with a shard's leader")
                        trusted_at = time.monotonic()
                self._cursor = fields["id"]
                self._put(Received(fields["event"], fields["id"], data, sent_at))
        finally:
            response.close()
        raise SiteFailure("the node ended the stream")

    def _put(self, item: Received | Exception) -> None:
        while self.is_open():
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
