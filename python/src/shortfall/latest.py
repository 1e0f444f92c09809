"""Keeps calls and streams that overtake each other from handing out answers in the wrong order."""

import threading
import time

from shortfall.answers import Answer, aged


class LatestAnswers:
    """Each account's newest answer is kept for good, since a stream can be resumed from any earlier cursor."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._given: dict[str, tuple[Answer, float]] = {}

    def after_fork(self) -> None:
        """A thread of the parent may have held the lock."""
        self._lock = threading.Lock()

    def in_order(self, answers: tuple[Answer, ...], aged_at: float) -> tuple[Answer, ...]:
        return tuple(self.latest_of(answer, aged_at) for answer in answers)

    def latest_of(self, answer: Answer, aged_at: float) -> Answer:
        """Replaces it if a newer one has overtaken it. Its age was right no earlier than `aged_at`."""
        with self._lock:
            given, given_at = self._given.get(answer.account, (answer, aged_at))
            if given.position > answer.position:
                return aged(given, time.monotonic() - given_at)
            self._given[answer.account] = answer, aged_at
            return answer

    def newest(self, account: str) -> Answer:
        """The account must have had an answer."""
        given, given_at = self._given[account]
        return aged(given, time.monotonic() - given_at)
