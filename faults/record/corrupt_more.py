"""The ways in which corrupt.py spoils a record of the loads `margins` and `feeds`."""
from collections.abc import Callable
from decimal import Decimal
from typing import Any

from rig import Json


def read(H: Json, stem: str, test: Callable[[Json], object] = lambda r: True, n: int = -20) -> Any:
    return [r for r in H["reads"] if r["account"].startswith(stem) and test(r)][n]


def final(H: Json, stem: str) -> Json:
    return next(a for a in H["finals"][-1]["accounts"] if a["account"].startswith(stem))


def add(r: Json, key: str, amount: int) -> None:
    r[key] = type(r[key])(Decimal(r[key]) + Decimal(amount))


def story(H: Json, name: str) -> Json:
    return final(H, next(x["account"] for x in H["expected"] if x["story"] == name and x["last"]))


def fresh(r: Json) -> bool:
    return not r["stale"]


def unflag(*answers: Json) -> None:
    for r in answers:
        r.update(incomplete=False, reasons=[x for x in r["reasons"] if "incomplete" not in str(x)])


def events(H: Json, who: str = "moving") -> list[Json]:
    return [e for e in H["streams"][who] if e["type"] == "enter"]


def book_statement_twice(H: Json) -> None:
    add(r := story(H, "statement"), "equity", 50)
    unflag(r)


Spoils = dict[str, tuple[str, Callable[[Json], object]]]
MARGINS: Spoils = {
    "a fill is lost": ("Saved: the final", lambda H: add(final(H, "SINK"), "equity", -1)),
    "a fill counts twice": ("Saved: the final", lambda H: add(final(H, "SINK"), "equity", 1)),
    "cash is of no prefix": (
        "Saved: holdings",
        lambda H: add(read(H, "SPAN", lambda r: r["how"] == "detail"), "cash", 1),
    ),
    "a SPAN charge is a dollar off": (
        "Exact: the requirement",
        lambda H: add(read(H, "SPAN", lambda r: r["how"] == "detail"), "requirement", 1),
    ),
    "an option's charge is a dollar off": (
        "Exact: the requirement",
        lambda H: add(read(H, "ALD-ALL", lambda r: r["how"] == "detail"), "requirement", 1),
    ),
    "a tag has two values": (
        "Exact: one value",
        lambda H: H["reads"].append(dict(r := read(H, "W"), equity=r["equity"] + 1)),
    ),
    "a client goes back": (
        "Ordered: a Python",
        lambda H: read(H, "CLK", lambda r: r["how"] == "read").update(position=1),
    ),
    "a confirmed read is old": (
        "Ordered: a read with",
        lambda H: read(H, "CLK", lambda r: r["how"] == "confirmed").update(position=1),
    ),
    "a price is silently stale": ("Fresh: the age", lambda H: add(read(H, "CLK", fresh), "equity", -400)),
    "an older statement stands": ("Saved: the later", lambda H: final(H, "RATE").update(requirement=Decimal(2500))),
    "a lost FIX report has no flag": (
        "FIX: an answer that lacks",
        lambda H: unflag(*(r for r in H["reads"] if r["account"][0] == "V")),
    ),
    "an event is missed": ("Stream: events alternate", lambda H: H["streams"]["moving"].remove(events(H)[5])),
    "a client that reads misses an event": (
        "Stream: a client that reads",
        lambda H: H["streams"]["session"].remove(events(H, "session")[8]),
    ),
    "an event is older than a read": ("Ordered: no event", lambda H: events(H, "session")[0].update(read_at=1 << 60)),
    "a dead token works": ("Tokens: a revoked", lambda H: H["scoped"].append((0, "a1", "dead", "/v1/export", 200, []))),
    "a what-if is wrong": ("Desk: a ", lambda H: add(H["supposed"][0], "requirement", 1)),
}
FEEDS: Spoils = {
    "a dividend is missing": ("Actions: equity", lambda H: add(read(H, "H1-ACT", fresh, 5), "equity", -200)),
    "an old tag lacks an action": ("Ordered: a read", lambda H: final(H, "H1-ACT").update(position=1)),
    "a refused tick is used": ("Exact: a mark", lambda H: read(H, "H1-PLAIN", fresh).update(equity="-390000")),
    "a tick is missing": (
        "Fresh: a fresh answer",
        lambda H: read(H, "H1-PLAIN0F1", fresh, -1).update(equity=read(H, "H1-PLAIN0F1", fresh, 0)["equity"]),
    ),
    "a dropped symbol is fresh": (
        "Fresh: a symbol",
        lambda H: [r.update(stale=False, price_age_ms=50) for r in H["reads"] if "DROP" in r["account"]],
    ),
    "another feed makes it stale": (
        "Fresh: only",
        lambda H: read(H, "H1-PLAIN0GOOD")["reasons"].append(dict(flag="stale", reason="late_feed", feed="f1")),
    ),
    "a tag has two values": ("Exact: one value", lambda H: H["reads"].append(dict(read(H, "H"), requirement="1"))),
    "an undated repeat has no flag": ("Stories: undated_again", lambda H: unflag(story(H, "undated_again"))),
    "a bust undoes twice": ("Stories: numbered_chain", lambda H: add(story(H, "numbered_chain"), "equity", -40)),
    "a statement is booked twice": ("Stories: statement", book_statement_twice),
    "a recovered answer is not marked": (
        "Recovery: every",
        lambda H: read(H, "H", lambda r: "recovered" in str(r), 0).update(stale=False),
    ),
    "a doubt outlasts a recovery": (
        "Recovery: other",
        lambda H: final(H, "H1-PLAIN")["reasons"].append(dict(flag="incomplete", reason="disputed_action")),
    ),
}
FLOOD: Spoils = {
    "a fill is lost": ("Saved: the final", lambda H: add(final(H, "F"), "equity", -1)),
    "a fill counts twice": ("Saved: a read", lambda H: add(read(H, "F"), "equity", 1)),
    "a plain account is flagged": ("Honest", lambda H: read(H, "F").update(incomplete=True)),
    "a conflict has no flag": ("Honest", lambda H: unflag(final(H, "CLASH"))),
    "a repeat is saved": (
        "Saved: the outcomes",
        lambda H: next(x for x in H["calls"] if x["what"] == "repeat").update(got={"saved": 1}),
    ),
}
