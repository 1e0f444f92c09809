"""The values that calls return, and how they are read from the HTTP API's JSON."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, replace
from datetime import datetime
from decimal import Decimal
from typing import Any, Literal, TypeVar

Json = dict[str, Any]

FRESH_MS = 250
UNKNOWN_AGE_MS = 2**31 - 1


@dataclass(frozen=True)
class Reason:
    """Why an answer is stale or incomplete. `reason` is a stable code, and `message` is for people."""

    reason: str
    flag: str
    message: str
    instrument: str | None = None
    feed: str | None = None


@dataclass(frozen=True)
class Ack:
    """One row's outcome. If the client sent the row more than once, a `duplicate` may be of its own first copy."""

    status: Literal["saved", "duplicate", "conflict", "refused"]
    reason: str | None
    resent: bool


@dataclass(frozen=True)
class Margin:
    equity: Decimal
    requirement: Decimal
    excess: Decimal
    shortfall: Decimal
    incomplete: bool
    overridden: bool


@dataclass(frozen=True)
class Freshness:
    """`price_age_ms` is an upper bound as of when the client returned this value."""

    price_age_ms: int
    stale: bool
    reasons: tuple[Reason, ...]


@dataclass(frozen=True)
class Answer(Margin, Freshness):
    """An account's margin. Of two answers for one account, the one with the greater `position` is the newer."""

    account: str
    shard: int
    position: int
    epoch: int
    time: datetime


@dataclass(frozen=True)
class AnswerList(Freshness):
    """`doubtful` has incomplete accounts that did not make the list. `partial_shards` may be missing from both.

    Like `total`, `doubtful_total` counts those beyond the page too. `incomplete` says that a doubt may hide or misstate an account.
    """

    accounts: tuple[Answer, ...]
    doubtful: tuple[Answer, ...]
    total: int
    partial_shards: tuple[int, ...]
    incomplete: bool
    doubtful_total: int


@dataclass(frozen=True)
class Forecast:
    actual: Answer
    supposed: Margin


SLOW_CALL = Reason("slow_call", "stale", "the answer aged on its way to the client")

F = TypeVar("F", bound=Freshness)


def _older(age_ms: int, delay_s: float) -> int:
    return min(UNKNOWN_AGE_MS, age_ms + math.ceil(delay_s * 1000))


def parts_with_ages(data: object) -> Iterator[Json]:
    if isinstance(data, dict) and data.keys() >= {"price_age_ms", "stale", "reasons"}:
        yield data
    if isinstance(data, (dict, list)):
        for part in data.values() if isinstance(data, dict) else data:
            yield from parts_with_ages(part)


def age_in_place(data: Json, delay_s: float) -> None:
    data["price_age_ms"] = _older(data["price_age_ms"], delay_s)
    if data["price_age_ms"] > FRESH_MS and not data["stale"]:
        data["stale"] = True
        data["reasons"].append({name: value for name, value in vars(SLOW_CALL).items() if value})


def aged(value: F, delay_s: float) -> F:
    age_ms = _older(value.price_age_ms, delay_s)
    if age_ms > FRESH_MS and not value.stale:
        return replace(value, price_age_ms=age_ms, stale=True, reasons=(*value.reasons, SLOW_CALL))
    return replace(value, price_age_ms=age_ms)


def reasons_of(data: Json) -> tuple[Reason, ...]:
    return tuple(
        Reason(each["reason"], each["flag"], each["message"], each.get("instrument"), each.get("feed"))
        for each in data["reasons"]
    )


def freshness_of(data: Json, delay_s: float) -> Freshness:
    """Adds the time since the node wrote the reply to the age of its prices."""
    return aged(Freshness(data["price_age_ms"], data["stale"], reasons_of(data)), delay_s)


def margin_of(data: Json) -> Margin:
    amounts = {name: Decimal(data[name]) for name in ("equity", "requirement", "excess", "shortfall")}
    return Margin(**amounts, incomplete=data["incomplete"], overridden=data["overridden"])


def answer_of(data: Json, delay_s: float) -> Answer:
    return Answer(
        **vars(margin_of(data)),
        **vars(freshness_of(data, delay_s)),
        account=data["account"],
        shard=data["shard"],
        position=data["position"],
        epoch=data["epoch"],
        time=datetime.fromisoformat(data["time"]),
    )


def answers_of(rows: list[Json], delay_s: float) -> tuple[Answer, ...]:
    return tuple(answer_of(row, delay_s) for row in rows)


def answer_list_of(data: Json, delay_s: float) -> AnswerList:
    return AnswerList(
        **vars(freshness_of(data, delay_s)),
        accounts=answers_of(data["accounts"], delay_s),
        doubtful=answers_of(data.get("doubtful", []), delay_s),
        total=data["total"],
        partial_shards=tuple(data.get("partial_shards", ())),
        incomplete=data["incomplete"],
        doubtful_total=data.get("doubtful_total", 0),
    )


def forecast_of(data: Json, delay_s: float) -> Forecast:
    return Forecast(answer_of(data["actual"], delay_s), margin_of(data["supposed"]))
