"""HTTP calls to a cluster, with failover between its sites."""

import io
import json
import logging
import os
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from datetime import date, datetime
from decimal import Decimal
from typing import cast
from urllib.parse import urlencode, urlsplit

import urllib3
from urllib3.exceptions import HTTPError

from shortfall.answers import Json
from shortfall.errors import Rejected, Unavailable

LOG = logging.getLogger("shortfall")

CONNECT_S = 1.0
RETRY_S = 0.05
PROBE_S = 1.0
LONGEST_SHORT_BODY = 1 << 16

Parameters = Mapping[str, object]


class SiteFailure(Exception):
    """A node answered that it can't serve the call now. Another may be able to."""


@dataclass(frozen=True)
class Reply:
    data: Json
    sent_at: float
    resent: bool

    def delay_s(self) -> float:
        """An upper bound on the time since the node wrote this reply."""
        return time.monotonic() - self.sent_at


def is_adrift(data: Json) -> bool:
    """Whether a reply or a heartbeat is stale for a cause that may be only its site's."""
    return any(each["reason"] in ("out_of_touch", "shard_silent") for each in data.get("reasons", ()))


def encode(body: object) -> bytes:
    return json.dumps(body, default=_as_text, allow_nan=False, separators=(",", ":")).encode()


def with_zone(value: datetime) -> datetime:
    if value.utcoffset() is None:
        raise ValueError(f"the time {value} has no time zone")
    return value


def _as_text(value: object) -> str:
    if isinstance(value, datetime):
        return with_zone(value).isoformat()
    if isinstance(value, date):
        return value.isoformat()
    if isinstance(value, Decimal):
        return format(value, "f")
    raise TypeError(f"{value!r} can't be sent: use a str, int, bool, Decimal, date or datetime")


class Sites:
    """Tries the URLs in order. One that fails goes to the back until a background probe finds it ready."""

    def __init__(self, urls: Sequence[str], api_token: str, ca_file: str | os.PathLike[str] | None) -> None:
        if not urls or any(urlsplit(url).scheme not in ("http", "https") for url in urls):
            raise ValueError(f"expected a list of URLs that start with http:// or https://, and got {urls!r}")
        self.urls = [url.rstrip("/") for url in urls]
        if any(urlsplit(url).path for url in self.urls):
            raise ValueError(f"each URL must end with its host or port, and have no path: {urls!r}")
        self.closed = threading.Event()
        self._is_abandoned = False
        self._pool = urllib3.PoolManager(
            num_pools=len(urls),
            headers={"Authorization": f"Bearer {api_token.strip()}", "Content-Type": "application/json"},
            maxsize=32,
            ca_certs=ca_file and os.fspath(ca_file),
        )
        self._lock = threading.Lock()
        self._down: set[str] = set()

    def close(self) -> None:
        self.closed.set()
        self._pool.clear()

    def abandon(self) -> None:
        """Closes it in a forked child, where a thread of the parent may have held any of its locks."""
        self.closed = threading.Event()
        self.closed.set()
        self._is_abandoned = True

    def require_own_process(self) -> None:
        if self._is_abandoned:
            raise Unavailable("a feed or a stream does not survive a fork: open it in the process that uses it")

    def in_order(self) -> Iterator[str]:
        """Each URL once. The next is chosen only when it is needed, which for a stream may be days later."""
        untried = list(self.urls)
        while untried:
            url = min(untried, key=lambda each: each in self._down)
            untried.remove(url)
            yield url

    def should_leave(self, url: str) -> bool:
        """For a node that is adrift. If it is ready all the same, it lacks a shard that no site can give."""
        if url not in self._down and (failure := self._why_unready(url)):
            self.failed(url, failure)
        with self._lock:
            return url in self._down and not self._down.issuperset(self.urls)

    def request(
        self, url: str, path: str, parameters: Parameters, body: bytes | None, silence_s: float, stream: bool = False
    ) -> urllib3.HTTPResponse:
        """Asks one node once. A request with a body is a POST."""
        query = urlencode({name: value for name, value in parameters.items() if value is not None}, doseq=True)
        headers, connect_s = dict(self._pool.headers), min(CONNECT_S, silence_s)
        content: bytes | io.BytesIO | None = body
        if body is not None and len(body) > LONGEST_SHORT_BODY:
            # urllib3 applies its connect timeout to each write, and writes bytes all at once but a file in blocks.
            content, connect_s = io.BytesIO(body), silence_s
            headers["Content-Length"] = str(len(body))
        response = self._pool.request(
            "GET" if body is None else "POST",
            f"{url}{path}?{query}",
            body=content,
            headers=headers,
            timeout=urllib3.Timeout(connect=connect_s, read=silence_s),
            retries=False,
            preload_content=not stream,
        )
        # A 422 has an outcome for each row, and only some of the rows were refused.
        if response.status in (200, 422):
            return cast(urllib3.HTTPResponse, response)
        if response.status >= 500:
            raise SiteFailure(f"{response.status} {response.data.decode(errors='replace').strip()}")
        try:
            refusal = json.loads(response.data)
            message = refusal["error"]
        except (ValueError, KeyError, TypeError):
            raise SiteFailure(f"{response.status} from a server that is not a Shortfall node") from None
        raise Rejected(response.status, message, refusal.get("row"))

    def call(self, path: str, parameters: Parameters, body: bytes | None, silence_s: float, timeout_s: float) -> Reply:
        """Leaves a node that is silent for `silence_s`. That doubles with each round, so a slow cluster still answers.

        The stale reply of a site that is cut off is returned only if no other site does better.
        """
        deadline = time.monotonic() + timeout_s
        failures: dict[str, Exception] = {}
        adrift: Reply | None = None
        while not self.closed.is_set():
            for url in self.in_order():
                sent_at = time.monotonic()
                if adrift and (sent_at >= deadline or url in self._down):
                    return adrift
                if sent_at >= deadline:
                    causes = "; ".join(f"{each}: {failure}" for each, failure in failures.items())
                    raise Unavailable(f"no site answered within {timeout_s:g} s. {causes}")
                try:
                    response = self.request(url, path, parameters, body, min(silence_s, deadline - sent_at))
                    reply = Reply(json.loads(response.data, parse_float=Decimal), sent_at, resent=bool(failures))
                    if not (is_adrift(reply.data) and self.should_leave(url)):
                        return reply
                    adrift = reply
                except (HTTPError, SiteFailure, ValueError) as failure:
                    failures[url] = failure
                    self.failed(url, failure)
                except Rejected as rejection:
                    # A token can be revoked between two attempts, and then the first may have been saved.
                    if failures and body is not None and rejection.status == 401:
                        raise Unavailable(f"an attempt had no answer, and the next was refused: {rejection}") from None
                    raise
            if adrift:
                return adrift
            silence_s *= 2
            self.closed.wait(RETRY_S)
        raise Unavailable("the client is closed")

    def failed(self, url: str, failure: Exception) -> None:
        with self._lock:
            if url in self._down:
                return
            self._down.add(url)
        LOG.warning("%s is not serving: %s", url, failure)
        threading.Thread(target=self._probe, args=(url,), name="shortfall-probe", daemon=True).start()

    def _why_unready(self, url: str) -> Exception | None:
        try:
            self.request(url, "/readyz", {}, None, PROBE_S)
        except (HTTPError, SiteFailure, Rejected) as failure:
            return failure
        return None

    def _probe(self, url: str) -> None:
        while not self.closed.wait(PROBE_S):
            if self._why_unready(url):
                continue
            LOG.info("%s is serving again", url)
            with self._lock:
                self._down.remove(url)
            return
