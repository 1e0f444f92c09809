"""The client's calls."""

import os
import time
import weakref
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace
from decimal import Decimal
from urllib.parse import quote

from shortfall.answer_stream import AnswerStream
from shortfall.answers import (
    Ack,
    Answer,
    AnswerList,
    Forecast,
    Json,
    age_in_place,
    answer_list_of,
    answer_of,
    answers_of,
    forecast_of,
    parts_with_ages,
)
from shortfall.errors import Rejected
from shortfall.feed import Feed
from shortfall.latest import LatestAnswers
from shortfall.session import Session
from shortfall.sites import Parameters, Reply, Sites, encode
from shortfall.stream import Stream
from shortfall.stream_order import StreamOrder

Row = Mapping[str, object]

# A node that is silent for this long over a read or a short list of inputs is taken to be down.
SILENCE_S = 0.5
SLOWEST_ROWS_PER_S = 10_000


class Client:
    """Calls a cluster through the first of `urls` that serves. Give one node of each site, the nearest first.

    Its reads include all that it has saved or seen, at whichever site. It is safe on any number of threads.
    """

    def __init__(
        self,
        urls: Sequence[str],
        api_token: str,
        *,
        ca_file: str | os.PathLike[str] | None = None,
        timeout_s: float = 30,
    ) -> None:
        self._new_sites = lambda: Sites(urls, api_token, ca_file)
        self._sites = self._new_sites()
        self._latest = LatestAnswers()
        self._session = Session()
        self._timeout_s = timeout_s
        _CLIENTS.add(self)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Also ends this client's feeds and streams."""
        self._sites.close()

    def submit(self, kind: str, rows: Iterable[Row]) -> list[Ack]:
        """Saves rows with the columns of that kind of CSV file, and returns once they are durable at two sites."""
        batch = [dict(row) for row in rows]
        if kind in ("fills", "cash", "marks", "exercises", "assignments"):
            for number, row in enumerate(batch, 1):
                if not row.get("time"):
                    raise ValueError(f"row {number} has no time, which a node needs to recognize it when it is resent")
        if not batch:
            return []
        reply = self._call(f"/v1/{quote(kind, safe='')}", {}, batch, SILENCE_S + len(batch) / SLOWEST_ROWS_PER_S)
        return [Ack(result["status"], result.get("reason"), reply.resent) for result in reply.data["results"]]

    def read(self, account: str, *, stale_ok: bool = False) -> Answer | None:
        """The account's margin, or None for an unknown account. Check `stale` and `incomplete` before acting on it."""
        try:
            reply = self._call(_path_of(account), {"stale": "ok" if stale_ok else None}, None, SILENCE_S)
        except Rejected as rejection:
            if rejection.status == 404:
                return None
            raise
        aged_at = time.monotonic()
        return self._latest.latest_of(answer_of(reply.data, reply.delay_s()), aged_at)

    def shortfalls(self, *, offset: int = 0, limit: int = 100, within: Decimal | None = None) -> AnswerList:
        """The accounts in shortfall, or with an excess under `within` times their requirement, the worst first."""
        return self._list("/v1/shortfalls", {"offset": offset, "limit": limit, "within": within}, 4 * SILENCE_S)

    def export(self) -> AnswerList:
        """Every account's answer."""
        return self._list("/v1/export", {}, self._long_silence_s())

    def what_if(self, account: str, **proposal: object) -> Forecast:
        """The margin under any of `fills`, `cash`, `prices` and `stock_move`. It changes nothing."""
        reply = self._call(_path_of(account) + "/what-if", {}, proposal, 4 * SILENCE_S)
        aged_at = time.monotonic()
        forecast = forecast_of(reply.data, reply.delay_s())
        # The supposed figures were worked out from this very answer, so it is noted but never replaced.
        as_read = reply.data.get("without_proposal") or reply.data["actual"]
        self._latest.latest_of(answer_of(as_read, reply.delay_s()), aged_at)
        return forecast

    def get(self, path: str, **parameters: object) -> Json:
        """Any other GET of the HTTP API, as JSON whose decimals are strings. Its ages include the way back."""
        reply = self._call(path, parameters, None, self._long_silence_s())
        parts = list(parts_with_ages(reply.data))
        self._latest.in_order(answers_of([part for part in parts if "shortfall" in part], 0), reply.sent_at)
        delay_s = reply.delay_s()
        for part in parts:
            age_in_place(part, delay_s)
        return reply.data

    def stream(self, *, cursor: str | None = None, updates: Decimal | None = None) -> Stream:
        """Follows accounts into and out of shortfall, from a list of those in it or from an earlier event's cursor."""
        return Stream(self._sites, self._session, StreamOrder(self._latest, self.read), cursor, updates)

    def answers(self, *, cursor: str | None = None) -> AnswerStream:
        """Follows accounts' answers as they trade. It begins with every account, or with those that have changed since the cursor."""
        return AnswerStream(self._sites, self._session, self._latest, cursor)

    def feed(self, name: str) -> Feed:
        """Publishes a price feed to every one of this client's URLs."""
        return Feed(self._sites, name)

    def read_tokens(self) -> list[str]:
        """Together these cover all that this client has saved or seen."""
        return self._session.tokens()

    def observe(self, *read_tokens: str) -> None:
        """Makes this client's later reads include all that another client's tokens cover."""
        for token in read_tokens:
            self._session.advance(token)

    def _after_fork(self) -> None:
        """The child must not share its parent's sockets, and has none of the threads of its feeds and streams."""
        inherited, self._sites = self._sites, self._new_sites()
        if inherited.closed.is_set():
            self._sites.close()
        inherited.abandon()
        self._session.after_fork()
        self._latest.after_fork()

    def _list(self, path: str, parameters: Parameters, silence_s: float) -> AnswerList:
        reply = self._call(path, parameters, None, silence_s)
        aged_at = time.monotonic()
        listed = answer_list_of(reply.data, reply.delay_s())
        return replace(
            listed,
            accounts=self._latest.in_order(listed.accounts, aged_at),
            doubtful=self._latest.in_order(listed.doubtful, aged_at),
        )

    def _long_silence_s(self) -> float:
        """Half of the time is kept for another site."""
        return self._timeout_s / 2

    def _call(self, path: str, parameters: Parameters, body: object, silence_s: float) -> Reply:
        version = self._session.version()
        after = self._session.tokens()
        encoded = None if body is None else encode(body)
        reply = self._sites.call(path, {**parameters, "after": after}, encoded, silence_s, self._timeout_s)
        if "token" in reply.data:
            self._session.advance(reply.data["token"], version)
        return reply


_CLIENTS: "weakref.WeakSet[Client]" = weakref.WeakSet()


def _after_fork() -> None:
    for client in _CLIENTS:
        client._after_fork()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_after_fork)


def _path_of(account: str) -> str:
    # URL libraries decode an escaped dot and then drop a segment that is only dots, which would ask for another path.
    if account in ("", ".", ".."):
        raise ValueError(f"the account {account!r} can't be named in a URL")
    return "/v1/accounts/" + quote(account, safe="")
