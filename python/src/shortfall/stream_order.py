"""Keeps a stream's answers in order with its client's reads."""

import threading
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from typing import NamedTuple

from shortfall.answers import Answer
from shortfall.errors import ShortfallError
from shortfall.events import Changed, ChangeKind, Event, Gap, Listed
from shortfall.latest import LatestAnswers


class _State(NamedTuple):
    short: bool
    incomplete: bool


class _Disagreement(NamedTuple):
    shard: int
    streamed: _State
    told: _State


class StreamOrder:
    """Gives the latest answer in place of one that a read has overtaken.

    The later answer may be on the other side of a crossing. The node reports only changes from what it sent, so it would
    say nothing if the account crossed back before the next epoch. Such an account is therefore read again until the
    subscriber and the node agree.
    """

    def __init__(self, latest: LatestAnswers, read: Callable[[str], object]) -> None:
        self._latest = latest
        self._read = read
        self._disagreements: dict[str, _Disagreement] = {}
        self._unchecked: list[str] = []
        self._reader = threading.Thread()

    def in_order(self, event: Event, aged_at: float) -> Event | None:
        """Returns None for an event that is left out."""
        if isinstance(event, Changed):
            return self._changed(event, aged_at)
        if isinstance(event, Listed):
            return self._listed(event, aged_at)
        if isinstance(event, Gap):
            self._forget(event.shard)
        else:
            self._read_again()
        return replace(event, cursor=self._resumable(event.cursor))

    def correction(self, cursor: str | None) -> Changed | None:
        """The next account that a later read has found in another state than the subscriber knows."""
        while self._unchecked:
            answer = self._latest.newest(self._unchecked.pop())
            known, state = self._disagreements.get(answer.account), _state_of(answer)
            if known and state != known.told:
                self._note(answer.account, known._replace(told=state))
                return Changed(self._resumable(cursor), _kind_of(state, state.short != known.told.short), answer)
        return None

    def _changed(self, event: Changed, aged_at: float) -> Changed | None:
        answer = self._latest.latest_of(event.answer, aged_at)
        streamed, state = _state_of(event.answer), _state_of(answer)
        known = self._disagreements.get(answer.account)
        if event.kind == "update":
            # An update announces no change of state.
            return None if known or state != streamed else Changed(self._resumable(event.cursor), "update", answer)
        has_crossed = event.kind != "flag" or state.short != (known.told if known else streamed).short
        self._note(answer.account, _Disagreement(event.answer.shard, streamed, state))
        return Changed(self._resumable(event.cursor), _kind_of(state, has_crossed), answer)

    def _listed(self, event: Listed, aged_at: float) -> Listed:
        self._forget(event.shard)
        streamed = event.accounts + event.doubtful
        answers = self._latest.in_order(streamed, aged_at)
        for own, answer in zip(streamed, answers):
            self._note(own.account, _Disagreement(event.shard, _state_of(own), _state_of(answer)))
        short = tuple(answer for answer in answers if answer.shortfall)
        doubtful = tuple(answer for answer in answers if answer.incomplete and not answer.shortfall)
        return Listed(self._resumable(event.cursor), event.shard, short, doubtful)

    def _note(self, account: str, states: _Disagreement) -> None:
        if states.streamed == states.told:
            self._disagreements.pop(account, None)
        else:
            self._disagreements[account] = states

    def _forget(self, shard: int) -> None:
        self._disagreements = {name: each for name, each in self._disagreements.items() if each.shard != shard}

    def _resumable(self, cursor: str | None) -> str | None:
        """Another stream would not know which accounts this one has yet to correct, so it must start from the lists."""
        return None if self._disagreements else cursor

    def _read_again(self) -> None:
        """It reads on another thread, so that heartbeats go on while no site answers."""
        self._unchecked = list(self._disagreements)
        if self._unchecked and not self._reader.is_alive():
            self._reader = threading.Thread(
                target=self._read_each, args=tuple(self._unchecked), name="shortfall-reread", daemon=True
            )
            self._reader.start()

    def _read_each(self, *accounts: str) -> None:
        for account in accounts:
            if account in self._disagreements:
                # The next heartbeat tries again.
                with suppress(ShortfallError):
                    self._read(account)


def _state_of(answer: Answer) -> _State:
    return _State(answer.shortfall > 0, answer.incomplete)


def _kind_of(state: _State, has_crossed: bool) -> ChangeKind:
    if not has_crossed:
        return "flag"
    return "enter" if state.short else "leave"
