"""Follows the answers of accounts as they trade."""

import time
from collections.abc import Iterator
from dataclasses import dataclass

from shortfall.answers import SLOW_CALL, Answer, Reason, answers_of, reasons_of
from shortfall.follower import Follower
from shortfall.latest import LatestAnswers
from shortfall.session import Session
from shortfall.sites import Parameters, Sites

SILENCE_S = 0.25
SILENT = Reason("shard_silent", "stale", "no site has answered for a quarter of a second", None, None)
# A longer queue would keep old answers that the node can replace with new ones.
MOST_QUEUED_UPDATES = 2


@dataclass(frozen=True)
class AnswerUpdate:
    """Some accounts' new answers, or none in a heartbeat. It is `stale` if the cluster may have saved more than it knows of."""

    cursor: str | None
    accounts: tuple[Answer, ...]
    stale: bool
    reasons: tuple[Reason, ...]


class AnswerStream(Iterator[AnswerUpdate]):
    """An iterator of updates, for one thread. It ends when it or its client is closed."""

    def __init__(self, sites: Sites, session: Session, latest: LatestAnswers, cursor: str | None) -> None:
        self._sites = sites
        self._session = session
        self._latest = latest
        self._cursor = cursor
        self._follower = Follower(sites, "/v1/answers/stream", cursor, self._parameters, MOST_QUEUED_UPDATES)

    def __enter__(self) -> "AnswerStream":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._follower.close()

    def __next__(self) -> AnswerUpdate:
        self._sites.require_own_process()
        if not self._follower.is_open():
            raise StopIteration
        item = self._follower.take(SILENCE_S)
        if item is None:
            return AnswerUpdate(self._cursor, (), True, (SILENT,))
        self._cursor = item.cursor
        self._session.advance(item.data["token"])
        now = time.monotonic()
        answers = self._latest.in_order(answers_of(item.data["accounts"], now - item.sent_at), now)
        if now - item.sent_at > SILENCE_S and not item.data["stale"]:
            # It has waited in the connection's buffers, perhaps ahead of many later updates.
            return AnswerUpdate(item.cursor, answers, True, (SLOW_CALL,))
        return AnswerUpdate(item.cursor, answers, item.data["stale"], reasons_of(item.data))

    def _parameters(self, cursor: str | None) -> Parameters:
        return {"last_event_id": cursor, "after": self._session.tokens()}
