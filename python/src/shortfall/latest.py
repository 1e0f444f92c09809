"""Keeps calls that are in flight together from handing out answers in the wrong order."""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

from shortfall.answers import Answer, aged


class LatestAnswers:
    """The token orders a call after all that was seen before it began, so answers are kept only while one is in flight."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._calls = 0
        self._given: dict[str, tuple[Answer, float]] = {}

    @contextmanager
    def call(self) -> Iterator[None]:
        with self._lock:
            self._calls += 1
        try:
            yield
        finally:
            with self._lock:
                self._calls -= 1
                if not self._calls:
                    self._given.clear()

    def in_order(self, answers: tuple[Answer, ...], aged_at: float) -> tuple[Answer, ...]:
        """Replaces each that a newer one has overtaken. Their ages were right no earlier than `aged_at`."""
        with self._lock:
            return tuple(self._latest_of(answer, aged_at) for answer in answers) if self._calls else answers

    def _latest_of(self, answer: Answer, aged_at: float) -> Answer:
        given, given_at = self._given.get(answer.account, (answer, aged_at))
        if given.position > answer.position:
            return aged(given, time.monotonic() - given_at)
        self._given[answer.account] = answer, aged_at
        return answer
