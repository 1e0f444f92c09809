"""Checks a record of load_margins.py."""
import bisect
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Callable
from decimal import Decimal
from operator import itemgetter
from typing import Any

import margin_model
from rig import Expect, INF, Json


ByAccount = dict[str, list[Json]]
ByTag = dict[tuple[str, int, int], Any]


def flags(r: Json) -> list[Any]:
    return [x for x in r["reasons"] if x[1] == "incomplete"]


def value(r: Json) -> tuple[Any, ...]:
    return (r["equity"], r["requirement"], r["incomplete"], sorted(x[:3:2] for x in flags(r) if x[2]))


def check(H: Json, expect: Expect, count: Counter[str]) -> None:
    by_tag, by_account = check_answers(H, expect, count)
    check_figures(H, expect, count, by_account)
    check_desk(H, expect, count, by_account, by_tag)
    check_venues(H, expect, count, by_account)
    check_tokens(H, expect, count)
    check_streams(H, expect, count)
    check_session(H, expect)
    count["Nodes: no node logs an error"] += 1
    for node, line in H["logs"]:
        if "may be lost" not in line and "has been replaced" not in line:
            expect("Nodes: no node logs an error", False, node, line[:300])


def check_answers(H: Json, expect: Expect, count: Counter[str]) -> tuple[ByTag, ByAccount]:
    T0 = H["T0"] / 1000

    for r in H["reads"]:
        r["when"] = round(r["t0"] - T0, 2)
    streamed = [
        a | dict(who=who, how="stream")
        for who, es in H["streams"].items()
        for e in es
        for a in (e["accounts"] + e["doubtful"] if e["type"] == "list" else [e] * ("account" in e))
    ]
    for r in (r for r in streamed if r["who"] == "portal"):
        expect("Tokens: a scoped stream has only its accounts", r["account"].startswith("ALD-"), r)
    by_tag: ByTag = {}
    by_account: ByAccount = defaultdict(list)
    newest: Counter[str]
    for r in H["reads"] + streamed + [a for f in H["finals"] for a in f["accounts"]]:
        expect(
            "Exact: one value and epoch for a tag",
            by_tag.setdefault((r["account"], r["shard"], r["position"]), (value(r), r["epoch"]))
            == (value(r), r["epoch"]),
            by_tag[r["account"], r["shard"], r["position"]],
            r,
        )
        expect("Fresh: over 250 ms is stale", r["stale"] or r["price_age_ms"] <= 250, r)
        expect(
            "Honest: a flag has reasons, and the reverse",
            (r["incomplete"], r["stale"]) == (bool(flags(r)), any(x[1] == "stale" for x in r["reasons"])),
            r,
        )
        expect(
            "Honest: only the accounts concerned are flagged",
            all(
                x[0] == "suspect_mark" and x[2] == "CLK" or r["account"][0] == "V" and x[0] == "rejected_report"
                for x in flags(r)
            ),
            r,
        )
    for r in H["reads"]:
        by_account[r["account"]].append(r)
        count["  fresh answers"] += not r["stale"]
    for account, reads in by_account.items():
        done, newest, i = sorted(reads, key=itemgetter("t1")), Counter(), 0
        for r in sorted(reads, key=itemgetter("t0")):
            while done[i]["t1"] < r["t0"]:
                for who in (done[i]["who"], "anyone"):
                    newest[who] = max(newest[who], done[i]["position"])
                i += 1
            if r["how"] == "confirmed":
                expect(
                    "Ordered: a read with no token sees all before it",
                    r["position"] >= newest["anyone"],
                    newest["anyone"],
                    r,
                )
            elif r["who"].startswith("py"):
                expect(
                    "Ordered: a Python client never goes back", r["position"] >= newest[r["who"]], newest[r["who"]], r
                )
            if account.startswith("CLK") and (k := bisect.bisect_right(H["ticks"], r["equity"])) < len(H["ticks"]):
                missed = (r["t0"] - T0) * 1000 - H["ticks"][k] - 1
                expect("Fresh: the age is an upper bound", missed <= r["price_age_ms"], missed, r)
    return by_tag, by_account


def check_figures(H: Json, expect: Expect, count: Counter[str], by_account: ByAccount) -> None:
    T0 = H["T0"] / 1000
    states: list[tuple[dict[str, int], Decimal]]
    markets = [{k: Decimal(x) for k, x in margin_model.market(step).items()} for step in range(840)]
    published = {(k, x) for m in markets for k, x in m.items()}

    def window(ops: list[Json], r: Json, sure: Callable[[Json], object]) -> range:
        """Which of these changes, one after the other, the answer may have."""
        return range(
            sum(1 for op in ops if op["t1"] and op["t1"] < r["t0"] and sure(op)),
            sum(op["t0"] < r["t1"] for op in ops) + 1,
        )

    for op in [op for ops in H["ops"].values() for op in ops if op["t1"]]:
        expect("Saved: an input's outcome", op["status"] in ("saved", "duplicate"), op)
        count["  first and only sends answered duplicate"] += op["status"] == "duplicate" and not op["resent"]
    for op in H["schedules"] + [op for ops in H["moves"].values() for op in ops]:
        if op["t1"]:
            expect(
                "Saved: a change of schedule is taken",
                set(op["status"] if isinstance(op["status"], set) else [op["status"]]) <= {"saved", "duplicate"},
                op,
            )
    for account, ops in H["ops"].items():
        states, method = [({}, Decimal(100000))], H["accounts"][account][0]
        for op in ops:
            held, cash = states[-1]
            held = {k: q for k, q in (held | {op["instrument"]: held.get(op["instrument"], 0) + op["q"]}).items() if q}
            states.append((held, cash - op["q"] * op["price"] * margin_model.MULTIPLIER.get(op["instrument"], 1)))
        least = [0, 0, 0, 0]  # Fills, SPAN files, schedules and moves that a lower position already had.
        moves = H["moves"].get(account, [])
        for r in sorted((r for r in by_account[account] if r["how"] == "detail"), key=itemgetter("position")):
            # A change whose acknowledgement is older than the client's own later fill is covered by that fill's token.
            own = max([op["t0"] for op in ops if op["who"] == r["who"] and op["t1"] and op["t1"] < r["t0"]], default=0)
            ks = [
                k
                for k in window(ops, r, lambda op: op["who"] == r["who"])
                if k >= least[0] and states[k] == (r["held"], r["cash"])
            ]
            expect(
                "Saved: holdings and cash are those of a prefix with the client's own fills",
                ks,
                window(ops, r, lambda op: op["who"] == r["who"]),
                r,
            )
            expect("Exact: marks were published", all(x in published for x in r["marks"].items()), r)
            expect(
                "Exact: equity",
                r["equity"]
                == Decimal(
                    math.floor(
                        100
                        * (
                            r["cash"]
                            + sum(q * r["marks"][k] * margin_model.MULTIPLIER.get(k, 1) for k, q in r["held"].items())
                        )
                    )
                )
                / 100,
                r,
            )
            marks, tolerance = {k: float(x) for k, x in r["marks"].items()}, 0.011 + 0.0002 * sum(
                abs(q) for k, q in r["held"].items() if k in margin_model.OPTIONS
            )
            spans, schedules, moved = (
                [x for x in window(o, r, lambda op: op["t1"] < own) if x >= low]
                for o, low in zip((H["spans"], H["schedules"], moves), least[1:])
            )
            moved = [m for m in moved if (account.startswith("ALD") and m % 2 == 0) == (r["schedule"] == "GOLD")]
            unknown = "U" not in marks and set(r["held"]) & set(
                margin_model.OPTIONS
            )  # The detail does not give an underlying's mark.
            candidates = (
                sorted({float(m["U"]) for m in markets if any(m[k] == r["marks"][k] for k in unknown)})
                if unknown
                else [marks.get("U", 0)]
            )
            fits, figures = [], None
            for v, s, u in itertools.product(
                spans if set(r["held"]) & {"OILJ", "OILS", "OILC"} else spans[:1],
                schedules if r["schedule"] else schedules[:1],
                candidates,
            ):
                figures = margin_model.requirement(
                    r["held"],
                    marks | {"U": u},
                    method,
                    v,
                    ([0] + [x["v"] for x in H["schedules"]])[s] if r["schedule"] else None,
                )
                if abs(figures[0] - float(r["requirement"])) <= tolerance and (
                    not r["schedule"] or abs(figures[1] - float(r["regulatory"])) <= tolerance
                ):
                    fits.append((v, s))
            expect(
                "Exact: the requirement of SPAN, schedule and option accounts equals the model",
                fits and moved,
                figures,
                spans,
                schedules,
                moved,
                r,
            )
            if ks and fits and moved:
                least = [ks[0], min(v for v, _ in fits), min(s for _, s in fits), moved[0]]
        for r in (
            r for r in H["supposed"] if r["account"] == account
        ):  # These calls have no token, so they see all that was saved.
            m, is_right = markets[r["step"]], False
            for k, v, s, move in itertools.product(
                *(window(o, r, lambda op: True) for o in (ops, H["spans"], H["schedules"], moves))
            ):
                held, cash = states[k]
                equity = (
                    Decimal(
                        math.floor(
                            100 * (cash + sum(q * m[i] * margin_model.MULTIPLIER.get(i, 1) for i, q in held.items()))
                        )
                    )
                    / 100
                )
                held = held | ({r["fill"][0]: held.get(r["fill"][0], 0) + r["fill"][1]} if r["fill"] else {})
                need = margin_model.requirement(
                    held,
                    {i: float(x) for i, x in m.items()},
                    method,
                    v,
                    ([0] + [x["v"] for x in H["schedules"]])[s]
                    if account.startswith("ALD") and move % 2 == 0
                    else None,
                )[0]
                is_right |= equity == r["equity"] and abs(need - float(r["requirement"])) <= 0.011 + 0.0002 * sum(
                    abs(q) for i, q in held.items() if i in margin_model.OPTIONS
                )
            expect(
                f"Desk: a {'what-if' if r['fill'] else 'stress'} equals the model",
                is_right,
                equity,
                need,
                held,
                r["t0"] - T0,
                r,
            )
        for f in H["finals"]:
            r = next(a for a in f["accounts"] if a["account"] == account)
            held, cash = states[-1]
            expect(
                "Saved: the final figures",
                any(
                    r["equity"]
                    == Decimal(
                        math.floor(
                            100 * (cash + sum(q * m[k] * margin_model.MULTIPLIER.get(k, 1) for k, q in held.items()))
                        )
                    )
                    / 100
                    and abs(
                        margin_model.requirement(
                            held,
                            {k: float(x) for k, x in m.items()},
                            method,
                            len(H["spans"]),
                            H["schedules"][-1]["v"] if account.startswith("ALD") and len(moves) % 2 == 0 else None,
                        )[0]
                        - float(r["requirement"])
                    )
                    < 0.1
                    for m in markets
                ),
                f["label"],
                r,
            )
    for f in H["finals"]:
        names = [a["account"] for a in f["accounts"]]
        expect(
            "Desk: an export has every account once",
            len(set(names)) == len(names) and set(H["flood"]) <= set(names),
            f["label"],
        )
        for r in f["accounts"]:
            if r["account"] in H["flood"]:
                expect(
                    "Saved: the final figures",
                    r["equity"] == H["flood"][r["account"]],
                    H["flood"][r["account"]],
                    f["label"],
                    r,
                )


def check_desk(H: Json, expect: Expect, count: Counter[str], by_account: ByAccount, by_tag: ByTag) -> None:
    T0 = H["T0"] / 1000
    at_position = {(a, p): x for (a, _, p), x in by_tag.items()}
    for kind, old, r in H["past"]:
        if kind == "refused":
            count["  questions about the past refused"] += 1
            expect(
                "Desk: the past is refused only for want of history",
                "history" in r or "ask another site" in r,
                r,
                old["position"],
                old["shard"],
            )
            continue
        expect("Desk: an answer about the past is stale", r["stale"], r)
        if kind == "position":
            expect(
                "Desk: ?at=POSITION gives the answer of that position",
                (r["position"], r["time"]) == (old["position"], old["time"]),
                old,
                r,
            )
        else:
            last = max([x["position"] for x in by_account[r["account"]] if x["time"] <= old["time"]], default=0)
            expect(
                "Desk: ?at=TIME gives the last position by then",
                r["time"] <= old["time"] and r["position"] >= last,
                kind,
                old["time"],
                last,
                r,
            )
        if seen := at_position.get((r["account"], r["position"])):
            expect(
                "Desk: an answer about the past equals the answer of the time", seen == (value(r), r["epoch"]), seen, r
            )
    for old, d, t in H["whys"]:
        for k in ("equity", "requirement"):
            change = Decimal(d["after"][k]) - Decimal(d["before"][k])
            expect(
                "Desk: why starts from the answer of the time, and adds up",
                Decimal(d["before"][k]) == old[k]
                and change
                == sum(Decimal(d[p][k]) for p in ("prices", "terms", "cash", "trades"))
                == sum(Decimal(x[k]) for x in d["instruments"] + [d["other"]]),
                k,
                t - T0,
                old[k],
                d,
            )
    for shard, position, rows in H["recomputed"]:
        for x in rows:
            if seen := by_tag.get((x["account"], shard, position)):
                expect(
                    "Exact: an answer equals recompute",
                    seen[0][:3] == (Decimal(x["equity"]), Decimal(x["requirement"]), x["incomplete"] == "true"),
                    seen,
                    x,
                )
    for key in {op["key"] for op in H["stated"]}:
        ops = {op["n"]: op for op in H["stated"] if op["key"] == key}
        for op in (op for op in ops.values() if op["t1"]):
            count[f"  statements {op['reply']['status']}"] += 1
            later = [x for x in ops.values() if x["at"] > op["at"]]
            told = op["reply"]["status"] == "refused" and "superseded" in op["reply"]["reason"]
            expect(
                "Saved: only a statement that comes too late is superseded, and its sender is told",
                any(x["t0"] < op["t1"] for x in later)
                if told
                else op["reply"]["status"] in ("saved", "duplicate")
                and not any(x["t1"] and x["t1"] < op["t0"] for x in later),
                op["t0"] - T0,
                op,
            )
        for account in (a for a in by_account if a.startswith(key)):
            newest = 0
            for r in sorted(by_account[account], key=itemgetter("position")) + [
                a | dict(t0=f["t0"], t1=INF, how="confirmed")
                for f in H["finals"]
                for a in f["accounts"]
                if a["account"] == account
            ]:
                n = int(r["equity"] - 10000 if key == "OVER" else r["requirement"] - 2500)
                op = ops.get(n, dict(at=0, t0=0 if n == 0 else INF))
                due = (
                    max(
                        [
                            x["at"]
                            for x in ops.values()
                            if x["t1"] and x["t1"] < r["t0"] and x["reply"]["status"] != "refused"
                        ],
                        default=0,
                    )
                    if r["how"] == "confirmed"
                    else 0
                )
                expect(
                    "Saved: the later stated_at stands, in any order",
                    op["t0"] < r["t1"] and op["at"] >= max(newest, due),
                    op,
                    newest,
                    due,
                    r,
                )
                newest = max(newest, op["at"])
    for r in (
        r for a, rs in by_account.items() if a.startswith("HAND") for r in rs if not r["stale"] and r["equity"] > 10000
    ):
        expect(
            "Fresh: a price by hand is stale after its good_until",
            r["t0"] < H["hand"][int(r["equity"]) - 10001] + 0.02,
            r["t0"] - H["hand"][int(r["equity"]) - 10001],
            r,
        )
    for ended, x in H["open_streams"]:
        expect(
            "Tokens: an open stream shows only its scope, and nothing from after its token ended",
            x["last"] < ended + 0.05 and not x["others"],
            ended - T0,
            x["last"] - ended,
            x,
        )
    for page in H["lists"]:
        expect(
            "Desk: a list names no account twice, and an export all",
            len(set(page["names"])) == len(page["names"]) == page["total"]
            and (page["kind"] == "list" or not H["finals"] or page["total"] == len(H["finals"][0]["accounts"])),
            page["t0"] - T0,
            page["kind"],
            page["total"],
            page["partial"],
        )


def check_venues(H: Json, expect: Expect, count: Counter[str], by_account: ByAccount) -> None:
    T0 = H["T0"] / 1000
    for sender, v in H["venues"].items():
        for a in v["accounts"]:
            times = [t for t, x, _ in v["made"] if x == a]
            sums = [0, *itertools.accumulate(q for _, x, q in v["made"] if x == a)]
            for r in by_account[a]:
                expect("FIX: no report counts twice", r["equity"] <= sums[bisect.bisect_right(times, r["t1"])], r)
                if not r["stale"] and not any(
                    x.get("excused") and x["t0"] < r["t0"] < x.get("loaded_at", INF) + 1 for x in v["rounds"]
                ):
                    due = sums[bisect.bisect_right(times, r["t0"] - 5.25)]
                    count["  fresh answers that lacked a report"] += r["equity"] < due
                    expect(
                        "FIX: an answer that lacks a report of over 5 s ago is flagged",
                        r["equity"] >= due or r["incomplete"],
                        due,
                        [(x["style"], round(x["t0"] - T0, 2), x["node"]) for x in v["rounds"] if x["t0"] < r["t0"]][
                            -1:
                        ],
                        r,
                    )
        for x in (x for x in v["rounds"] if "loaded" in x):
            brief = (
                sender,
                x["style"],
                x["node"],
                round(x["t0"] - T0, 2),
                round(x["t1"] - T0, 2),
                x["due"],
                [
                    (r["equity"], r["shard"], r["stale"], [y.get("input", y["reason"]) for y in r["reasons"]])
                    for r in x["reads"]
                ],
            )
            lacking = [r for r, due in zip(x["reads"], x["due"]) if Decimal(r["equity"]) < due]
            count[f"  {x['style']} {'lost' if lacking else 'whole'}"] += 1
            expect(
                "FIX: a real loss is flagged until the operator has looked",
                x.get("excused") or all(r["incomplete"] or r["stale"] for r in lacking),
                *brief,
            )
            count["  rounds excused"] += bool(x.get("excused"))
            expect(
                "FIX: the venue's file books only what was lost",
                "conflict" not in x["loaded"] and "refused" not in x["loaded"],
                x["loaded"],
                *brief,
            )
            expect("FIX: the runbook ends the flags", "stuck" not in x, x.get("stuck"), *brief)
            if x["style"].startswith("honest") and x["caught_up"]:
                expect("FIX: an honest venue loses nothing", not lacking, *brief)
                count["  honest rounds with a flag for lost fills"] += any(
                    "reset-" in y.get("input", "") for r in x["reads"] for y in r["reasons"]
                )


def check_tokens(H: Json, expect: Expect, count: Counter[str]) -> None:
    T0 = H["T0"] / 1000
    for t, node, state, path, status, shown in H["scoped"]:
        brief = (round(t - T0, 2), node, state, path, status, shown)
        count[f"  scoped {status}"] += 1
        if state == "dead":
            expect("Tokens: a revoked or expired token fails", status in (0, 401, 503), *brief)
            continue
        want = (
            (403,)
            if path in ("write-other", "write-source", "/v1/status")
            else (404, 400)
            if path.startswith(("/v1/accounts/W", "/v1/accounts/SPAN"))
            else (200, 400, 404)
            if "at=" in path
            else (200,)
        )
        expect(
            "Tokens: a scoped token gets only what is in its scope",
            status in (0, 503, *want, *[401] * (state == "either")) and not (status == 200 and shown),
            *brief,
        )


def check_streams(H: Json, expect: Expect, count: Counter[str]) -> None:
    T0 = H["T0"] / 1000
    for who, t, age, stale in H["beats"]:
        expect("Fresh: a heartbeat's age and flag agree", stale or age <= 250, who, t - T0)
    spans: list[Any] = []
    span: tuple[str, int, list[Any]]
    for who, events in H["streams"].items():
        open_: dict[int, Any] = {}
        for e in events:
            count[f"  stream {e['type']}"] += 1
            if e["type"] == "gap":
                open_.pop(e["shard"], None)
            elif e["type"] == "list":
                expect(
                    "Stream: a list only at the start or after a gap",
                    e["shard"] not in open_,
                    who,
                    e["t"] - T0,
                    e["shard"],
                )
                open_[e["shard"]] = (
                    {a["account"] for a in e["accounts"]},
                    {a["account"] for a in e["accounts"] + e["doubtful"] if a["incomplete"]},
                    span := (who, e["shard"], []),
                )
                spans.append(span)
            elif e["shard"] not in open_:
                expect("Stream: an event follows its shard's list", False, who, e)
            elif who != "session":  # check_session judges these, as a read's answer may take an event's place.
                short, doubtful, span = open_[e["shard"]]
                crossed = e["type"] in ("enter", "leave")
                expect(
                    "Stream: events alternate, in order",
                    (
                        (e["account"] in short) == (e["type"] == "leave")
                        if crossed
                        else (e["account"] in doubtful) != e["incomplete"]
                    )
                    and (not span[2] or e["epoch"] >= span[2][-1][0]),
                    who,
                    e["t"] - T0,
                    e,
                )
                short ^= {e["account"]} if crossed else set()
                (doubtful.add if e["incomplete"] else doubtful.discard)(e["account"])
                span[2].append((e["epoch"], e["account"], e["type"], e["position"], e["equity"]))
    for (who, s, mine), (other, t, theirs) in itertools.combinations([x for x in spans if x[2]], 2):
        if who != other and s == t:
            lo, hi = max(mine[0][0], theirs[0][0]), min(mine[-1][0], theirs[-1][0])
            a, b = (
                [e for e in x if lo < e[0] < hi and ("portal" not in (who, other) or e[1].startswith("ALD-"))]
                for x in (mine, theirs)
            )
            count["  events compared"] += len(a)
            expect("Stream: the same events for every subscriber", a == b, who, other, s, sorted(set(a) ^ set(b))[:3])


def check_session(H: Json, expect: Expect) -> None:
    """python-client.md, "The stream": a client that also reads never goes back, and lacks only the events that a read overtook."""
    newest: Counter[str] = Counter()
    overtaken, seen = defaultdict(list), set()
    stretches: dict[int, list[list[int]]] = defaultdict(list)  # By shard, the positions of the events after each list.
    for e in H["streams"]["session"]:
        if e["type"] == "list":
            stretches[e["shard"]].append([])
        elif "account" in e and stretches[e["shard"]]:
            account, at = e["account"], e["position"]
            expect(
                "Ordered: no event is older than its client's earlier answers",
                at >= newest[account],
                newest[account],
                e,
            )
            if at > newest[account]:
                stretches[e["shard"]][-1].append(at)
            if "read_at" in e:
                overtaken[account].append(range(at, e["read_at"] + 1))
            newest[account] = max(at, newest[account], e.get("read_at", 0))
            seen.add((account, e["type"], at))
    for e in (e for e in H["streams"]["steady"] if "account" in e):
        account, at = e["account"], e["position"]
        if any(x and x[0] < at < x[-1] for x in stretches[e["shard"]]):
            expect(
                "Stream: a client that reads has every event that no read overtook",
                (account, e["type"], at) in seen or any(at in x for x in overtaken[account]),
                e,
            )
