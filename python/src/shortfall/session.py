"""The read token that keeps one client's answers in order."""

import re
import threading
from dataclasses import dataclass

# The cluster, and then each shard's position in base 36. An underscore makes the next read check with that shard's leader.
TOKEN = re.compile(r"(t1-[0-9a-z]+)-([0-9a-z]+_?(?:-[0-9a-z]+_?)*)")


@dataclass
class _Shard:
    position: str = "0"
    # The session's version when a token last asked for a check with the leader, or 0 if none is owed.
    unconfirmed_at: int = 0


class Session:
    """Merges every token into one, whose positions never go back."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._cluster = ""
        self._shards: list[_Shard] = []
        self._version = 0

    def after_fork(self) -> None:
        """A thread of the parent may have held the lock."""
        self._lock = threading.Lock()

    def version(self) -> int:
        return self._version

    def tokens(self) -> list[str]:
        with self._lock:
            parts = [shard.position + ("_" if shard.unconfirmed_at else "") for shard in self._shards]
            return ["-".join([self._cluster, *parts])] if parts else []

    def advance(self, token: str, covered_version: int = 0) -> None:
        """A reply's token settles only the checks that were owed at `covered_version`, when its call began."""
        match = TOKEN.fullmatch(token)
        if match is None:
            raise ValueError("the read token is malformed: pass it on exactly as it was given")
        parts = match[2].split("-")
        with self._lock:
            if self._cluster not in ("", match[1]):
                raise ValueError("the read token is from another cluster")
            self._cluster = match[1]
            self._version += 1
            self._shards += [_Shard() for _ in parts[len(self._shards) :]]
            for shard, part in zip(self._shards, parts):
                shard.position = max(shard.position, part.rstrip("_"), key=lambda text: int(text, 36))
                if part.endswith("_"):
                    shard.unconfirmed_at = self._version
                elif shard.unconfirmed_at <= covered_version:
                    shard.unconfirmed_at = 0
