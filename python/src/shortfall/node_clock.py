"""Relates the clock of a stream's node to ours."""

# The node's clock may run slower than ours by this share, which must not look like a growing delay.
CLOCK_DRIFT = 0.0005

JITTER_S = 0.02
STEADY_S = 0.25


class NodeClock:
    """Dates a stream's heartbeats, whose `sent_ms` counts from when the node began it.

    That was after the request went out. But a slow handshake would then age the stream for good, so the quickest
    arrival counts as undelayed once heartbeats keep its pace, which they don't while a backlog drains.
    """

    def __init__(self, requested_at: float, answered_at: float) -> None:
        self._started_at = requested_at
        self._latest_start = answered_at
        self._steady_since_s = 0.0

    def sent_at(self, sent_ms: int, arrived_at: float) -> float:
        elapsed_s = sent_ms / 1000 * (1 + CLOCK_DRIFT)
        late_s = arrived_at - elapsed_s - self._latest_start
        self._latest_start += min(late_s, 0)
        if late_s < -JITTER_S:
            self._steady_since_s = elapsed_s
        elif late_s <= JITTER_S and elapsed_s - self._steady_since_s >= STEADY_S:
            self._started_at = self._latest_start
        return min(self._started_at, self._latest_start) + elapsed_s
