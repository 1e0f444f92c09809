"""Short stories for load_feeds.py. Each takes new accounts, sends odd inputs while nodes fail, and says what the manual makes of them.

K is marked at 2 and bought at 1, so each share adds 1 to equity. s.expect(account, equity, flags that must show, flags that may).
"""
import itertools
import random
import time
from collections.abc import Collection, Iterable
from datetime import date, timedelta
from typing import Any

from rig import INF, Json, iso, now, until
from stage import H, args, c, spawn


NEW = ("saved", "duplicate")  # A first copy whose call was given up may have been saved.
DECIDED_BY_SHARD_1 = ("splits", "dividends", "symbol-changes")
numbers = itertools.count()


def send(kind: str, row: Json | list[Json], r: random.Random, patient: bool = False) -> Json:
    """Until it is answered. Many calls are given up early, so that their copies come late."""
    t = now()
    for tries in range(1, 3000):
        asked = now()
        status, reply = c.call(
            r.choice(c.names),
            "/v1/" + kind,
            row if "/" in kind or isinstance(row, list) else [row],
            8 if patient else r.choice([0.03, 0.3, 1, 5]),
        )
        if status not in (0, 503):
            ack = dict(
                reply["results"][0] if "results" in reply else dict(status=status, reply=reply),
                token=reply.get("token"),
                tries=tries,
                t0=t,
                t1=now(),
                kind=kind,
                row=row,
            )
            rec = H["recovery"] or {}
            if (
                not patient
                and "is not defined" in ack.get("reason", reply.get("error", ""))
                and rec.get("lost", INF) < now()
                and asked < rec.get("resent", INF)
                and (rec["shard"] == 1 or kind not in DECIDED_BY_SHARD_1)
            ):
                # The recovered shard has lost that name, so the sender tries again once it is back.
                until(lambda: "resent" in rec, 200, "the lost inputs were not sent again")
                continue
            H["sent"].append(ack)
            return ack
        time.sleep(0.05)
    raise TimeoutError(kind)


def get(path: str, r: random.Random) -> Any:
    return until(lambda: (x := c.call(r.choice(c.names), path, timeout=3))[0] not in (0, 503) and x, 150, path)[1]


class Story:
    def __init__(self, name: str, r: random.Random) -> None:
        self.name, self.r, self.shards, self.t0 = name, r, args.shards, now()
        self.acks: list[Json] = []

    @property
    def resent(self) -> bool:
        return any(a["tries"] > 1 for a in self.acks)

    def account(self, shard: int | None = None, **more: object) -> str:
        self.send(
            "accounts",
            dict(more, account=(a := c.account_in(shard or self.r.randint(1, args.shards), f"S{next(numbers)}X"))),
            NEW,
        )
        return a

    def holds(self, truth: bool, what: str, detail: object) -> None:
        H["outcomes"].append(dict(story=self.name, holds=truth, what=what, detail=detail, t0=self.t0, t1=now()))

    def send(self, kind: str, row: Json | list[Json], want: Collection[object], patient: bool = False) -> Json:
        self.acks.append(ack := send(kind, row, self.r, patient))
        self.holds(ack["status"] in want, "an input's outcome", ack)
        return ack

    def together(self, *sends: Any) -> list[Json]:
        acks: list[Json] = [{}] * len(sends)

        def one(i: int) -> None:
            time.sleep(self.r.choice([0, 0, 0.005, 0.05]))
            acks[i] = self.send(*sends[i])

        for thread in [spawn(one, i) for i in self.r.sample(range(len(sends)), len(sends))]:
            thread.join()
        return acks

    def get(self, path: str) -> Any:
        return get(path, self.r)

    def everywhere(self, path: str) -> list[int]:
        seen: list[int] = []
        for thread in [spawn(lambda n=n: seen.append(c.call(n, path, timeout=3)[0])) for n in c.names]:
            thread.join()
        return seen

    def expect(
        self,
        account: str,
        equity: int,
        must: Iterable[str] = (),
        may: Iterable[str] = (),
        at_once: bool = True,
        last: bool = True,
        **more: object,
    ) -> None:
        read = get(f"/v1/accounts/{account}", self.r) if at_once else None
        H["expected"].append(
            dict(
                more,
                story=self.name,
                account=account,
                equity=equity,
                must=set(must),
                may=set(may),
                read=read,
                last=last,
                t0=self.t0,
                t1=now(),
                acks=list(self.acks),
            )
        )


def fill(a: str, n: int = 1, q: int = 10, **more: object) -> Json:
    return dict(source=a, sequence=n, account=a, instrument="K", quantity=q, price="1", time=iso(now() - 0.01)) | more


def execution(a: str, name: str = "E1", q: int = 10, **more: object) -> Json:
    return (
        dict(
            source=a,
            trade_date=iso()[:10],
            exec_id=name + a,
            account=a,
            side="buy",
            instrument="K",
            quantity=q,
            price="1",
            time=iso(now() - 0.01),
        )
        | more
    )


def bust(f: Json, n: int, **more: object) -> Json:
    return (
        {k: f[k] for k in ("source", "account", "instrument", "quantity", "price")}
        | dict(sequence=n, fill_sequence=f["sequence"], fill_time=f["time"])
        | more
    )


def undated(row: Json) -> Json:
    return {k: v for k, v in row.items() if k != "time"}


def undated_once(s: Story) -> None:
    """However often the node itself resends it, one call raises no flag."""
    a = s.account()
    kind, row = s.r.choice([("fills", undated(fill(a))), ("cash", dict(source=a, sequence=1, account=a, amount="10"))])
    ack = s.send(kind, row, (*NEW, "conflict"), patient=True)
    s.expect(a, 10, may=["unchecked_repeat"] * (ack["tries"] > 1), must=["unchecked_repeat"] * ("reason" in ack))


def undated_again(s: Story) -> None:
    a = s.account()
    kind, row = s.r.choice(
        [("fills", fill(a)), ("cash", dict(source=a, sequence=1, account=a, amount="10", time=iso(now() - 0.01)))]
    )
    first = s.r.choice([row, undated(row)])
    s.send(kind, first, NEW if "time" in first else (*NEW, "conflict"))
    ahead = s.r.choice([0, 1, -1, -30])
    outcomes = ["conflict", *["duplicate"] * bool(args.upgrade_from)]  # Version 7 called it a duplicate.
    ack = s.send(kind, dict(row, time=iso(now() + ahead)) if ahead else undated(row), outcomes)
    s.holds("reason" in ack, "a repeat with another time or none has a reason", ack)
    s.expect(a, 10, must=["unchecked_repeat"])


def undated_execution(s: Story) -> None:
    a = s.account()
    s.together(*[("executions", undated(execution(a)), NEW)] * 3)
    s.expect(a, 10)


def number_in_two_shards(s: Story) -> None:
    a, b = s.account(1), s.account(s.shards)
    sends = s.r.sample([("fills", fill(x, source=a), (*NEW, "conflict")) for x in (a, b)], 2)
    if s.r.random() < 0.5:
        acks = s.together(*sends)
    else:
        acks = [s.send(*sends[0])]
        time.sleep(s.r.choice([0, 0.3]))
        acks.append(s.send(*sends[1]))
    booked = [ack["status"] != "conflict" for ack in acks]
    s.holds(any(booked), "one use of a number is booked", acks)
    for (_, row, _), is_booked in zip(sends, booked):
        s.expect(
            row["account"],
            10 * is_booked,
            must=["booked_twice"] if all(booked) else ["conflict"] * (not is_booked),
            at_once=not all(booked),
            contested=True,
        )


def two_trade_dates(s: Story) -> None:
    a = s.account()
    row = execution(a)
    s.together(
        ("executions", row, NEW),
        ("executions", dict(row, trade_date=str(date.fromisoformat(row["trade_date"]) + timedelta(1))), NEW),
    )
    s.expect(a, 10)


def likely_copy(s: Story) -> None:
    a = s.account()
    row = execution(a, exec_id=str(s.r.randrange(10**9)))
    s.together(
        ("executions", row, NEW),
        ("executions", row | s.r.choice([dict(exec_id="00" + row["exec_id"]), dict(source=a + "-other")]), NEW),
    )
    s.expect(a, 20, must=["booked_twice"])


def execution_chain(s: Story) -> None:
    """A trade, two corrections and perhaps a bust, all at once at different nodes."""
    a = s.account()
    row = execution(a, time=iso(now() - 3))
    key = {k: row[k] for k in ("source", "trade_date", "account", "side")}
    sends = [
        ("executions", row),
        (
            "execution-corrections",
            key | dict(exec_id="C1" + a, ref_exec_id="E1" + a, quantity=20, price="1", time=iso(now() - 2)),
        ),
        (
            "execution-corrections",
            key
            | dict(
                exec_id="C2" + a, ref_exec_id=s.r.choice(["E1", "C1"]) + a, quantity=40, price="1", time=iso(now() - 1)
            ),
        ),
    ]
    sends += [("execution-busts", key | dict(exec_id="B1" + a, ref_exec_id=s.r.choice(["E1", "C1", "C2"]) + a))] * (
        busted := s.r.random() < 0.4
    )
    s.together(*[(*x, NEW) for x in sends])
    s.expect(a, 0 if busted else 40)


def numbered_chain(s: Story) -> None:
    """The same for numbered fills, with two busts."""
    a = s.account()
    f = fill(a)
    sends = [
        ("fills", f),
        ("fills", fill(a, 9, 3)),
        ("corrections", bust(f, 2, new_quantity=20, new_price="1")),
        ("corrections", bust(dict(f, sequence=2, quantity=20), 3, new_quantity=40, new_price="1")),
    ]
    sends += [("busts", bust(f, 4)), ("busts", bust(dict(f, sequence=3, quantity=40), 5))] * (
        busted := s.r.random() < 0.5
    )
    s.together(*[(*x, NEW) for x in sends])
    s.expect(a, 3 if busted else 43)


def misstated_bust(s: Story) -> None:
    a = s.account()
    s.send("fills", f := fill(a), NEW)
    s.send("busts", bust(f, 2, quantity=7), ["refused"])
    s.expect(a, 10, last=False)
    s.send("busts", bust(f, 2), NEW)
    s.expect(a, 0, may=["conflict"] * s.resent)


def look_alike(s: Story) -> None:
    a = s.account()
    s.send("fills", fill(a.lower()), NEW)
    if s.r.random() < 0.5:
        return s.expect(a, 0, must=["look_alike"], at_once=False)
    s.send("accounts", dict(account=a.lower()), NEW)
    s.expect(a.lower(), 10)
    s.expect(a, 0, at_once=False)


def opening(s: Story) -> None:
    cut_off = iso(now() - 5)
    a = s.account(cash="100", as_of=cut_off)
    row = dict(account=a, instrument="K", quantity=50, as_of=cut_off)
    s.together(("positions", row, NEW), ("positions", row, NEW))
    s.expect(a, 200, must=["half_loaded"], last=False)
    s.together(("positions", dict(row, complete=True), NEW), ("fills", fill(a), NEW))
    s.expect(a, 210)


def statement(s: Story) -> None:
    """A statement finds an unsent trade while the account goes on trading, and leaves out a bust from after its cut-off."""
    a = s.account()
    f, g = fill(a, 1, 10), fill(a, 2, 20)
    s.together(("fills", f, NEW), ("fills", g, NEW))
    cut_off = now()
    time.sleep(0.03)
    missed = s.r.choice([0, 5])
    body = dict(
        as_of=iso(cut_off),
        operator="ops",
        reason="statement",
        positions=[dict(account=a, instrument="K", quantity=30)]
        + [dict(account=a, instrument="J", quantity=missed)] * bool(missed),
        cash=[dict(account=a, amount=str(-30 - missed))],
    )
    busted = s.r.random() < 0.5
    s.together(
        *[("reconcile/apply", body, [200])] * 2,
        ("fills", fill(a, 3, 100), NEW),
        *[("busts", bust(g, 4, time=iso(now() - 0.01)), NEW)] * busted,
    )
    if missed and busted:  # The manual lets such a bust hold the breaks back, or flag the account.
        return s.expect(a, 115, may=["bust_after_statement", "half_loaded", "unchecked_bust"], or_flagged=True)
    s.expect(a, 130 + missed - 20 * busted)


def dismissed(s: Story) -> None:
    """A dismissed conflict stays dismissed when its row comes again."""
    a = s.account()
    s.send("fills", f := fill(a), NEW)
    s.send("fills", dict(f, quantity=11), ["conflict"])
    s.expect(a, 10, must=["conflict"], last=False)
    for d in s.get("/v1/doubts?limit=100000&holders=1")["doubts"]:
        # If a recovery has lost the account, its true fill is listed too, as it waits in suspense.
        if d.get("account") == a and d["reason"] == "conflict":
            s.send(
                "dismissals",
                dict(account=a, position=d["position"], operator="ops", reason="checked"),
                (*NEW, "refused"),
            )
    s.send("fills", dict(f, quantity=11), ["conflict"])
    s.expect(a, 10)


def undated_prices(s: Story) -> None:
    """The late copy of an undated price by hand never undoes a later one."""
    a = s.account()
    s.send("instruments", dict(instrument=a, kind="stock", price="100", feed="manual"), NEW)
    s.send("fills", fill(a, q=1, instrument=a, price="100"), NEW)
    for price in (101, 102, 103):
        s.send("marks", dict(instrument=a, price=str(price)), NEW)
    s.expect(a, 3)


def defined_late(s: Story) -> None:
    """Fills in both shards race their instrument's definition and its change of symbol."""
    a, b = s.account(1), s.account(s.shards)
    s.together(
        ("instruments", dict(instrument=a, kind="stock", price="2", max_move="0.5", feed="manual"), NEW),
        *[("fills", fill(x, n, instrument=name), NEW) for x in (a, b) for n, name in enumerate((a, a + "NEW"))],
    )
    s.together(
        ("symbol-changes", dict(instrument=a, new_symbol=a + "NEW", type="rename"), NEW),
        ("fills", fill(b, 5, instrument=a), NEW),
    )
    s.expect(a, 20)
    s.expect(b, 30)


def settled(s: Story) -> None:
    """An exercise, a late fill and the option's settlement race each other."""
    a = s.account()
    # With one underlying for all, the options would be twins, and flag each other.
    s.send("instruments", dict(instrument=a + "U", kind="stock", price="2", max_move="0.5", feed="manual"), NEW)
    s.send(
        "instruments",
        dict(instrument=a, kind="call", underlying=a + "U", strike="1", price="1", expiry=iso()[:10], feed="manual"),
        NEW,
    )
    s.send("fills", fill(a, 1, 5, instrument=a, price="0.9"), NEW)
    s.together(
        ("expiries", dict(instrument=a, price="1", underlying_price="2"), NEW),
        ("fills", fill(a, 2, 1, instrument=a, price="0.9"), NEW),
        ("exercises", dict(source=a, sequence=3, account=a, instrument=a, quantity=2, time=iso(now() - 0.01)), NEW),
    )
    s.expect(a, 60)


def backlog(s: Story) -> None:
    """An hour-old batch is resent at three nodes at once, which may bypass the journal, and then with one row changed and one new."""
    a = s.account()
    rows = [fill(a, n, 1, time=iso(now() - 3600)) for n in range(300)]
    s.together(*[("fills", rows, NEW)] * 3)
    s.expect(a, 300, last=False)
    s.send("fills", [fill(a, 300, 1, time=rows[0]["time"])] + rows, NEW)
    s.send("fills", [dict(rows[-1], quantity=2)] + rows[:-1], ["conflict"])
    s.expect(a, 301, must=["conflict"])


def closed_source(s: Story) -> None:
    """A fill in another shard races the closing of its source. It is booked, or else refused and flagged."""
    a, b = s.account(1), s.account(s.shards)
    s.send("fills", f := fill(a), NEW)
    _, ack = s.together((f"sources/{a}/close", {}, NEW), ("fills", fill(b, 2, source=a), (*NEW, "refused")))
    s.send("fills", f, ["refused"])
    s.expect(a, 10)
    s.expect(b, 10, may=["rejected_report"] * (ack["status"] == "refused"), or_flagged=ack["status"] == "refused")


def held_terms(s: Story) -> None:
    a = s.account(s.shards)
    s.send(
        "instruments",
        row := dict(instrument=a, kind="stock", price="2", max_move="0.5", feed="manual", stated_at=iso(now() - 5)),
        NEW,
    )
    s.send("fills", fill(a, instrument=a), NEW)
    resized, _ = s.together(
        ("instruments", dict(row, multiplier=10, stated_at=iso()), ["refused", 400]),
        ("instruments", dict(row, feed="good"), ["refused", 400]),
    )
    s.send("executions", execution(s.account(), trade_date=iso(now() + 6 * 86400)[:10]), ["refused", 400])
    is_disputed = resized["t0"] > H["version_8_from"]
    s.expect(a, 10, may=["disputed_action"], must=["disputed_action"] * is_disputed)


def override_and_release(s: Story) -> None:
    """Overrides and a release, all at once. The one stated last stands."""
    a = s.account(s.shards)
    s.send("instruments", dict(instrument=a, kind="stock", price="100", feed="manual", stated_at=iso(now() - 9)), NEW)
    s.send("fills", fill(a, q=1, instrument=a, price="100"), NEW)
    prices, t = s.r.sample([105, 110, None], 3), now()
    s.together(
        *[
            (
                "overrides" if p else "releases",
                dict(
                    instrument=a,
                    operator="ops",
                    reason="r",
                    stated_at=iso(t - 3 + n),
                    **dict(price=str(p)) if p else {},
                ),
                (*NEW, "refused"),
            )
            for n, p in enumerate(prices)
        ]
    )
    s.expect(a, (prices[-1] or 100) - 100)


def new_account(s: Story) -> None:
    """No node calls an account unknown once it has been saved."""
    a = s.account()
    for mode in ("?stale=ok", ""):
        seen = s.everywhere(f"/v1/accounts/{a}{mode}")
        s.holds(404 not in seen, "a saved account is never unknown", (mode, seen))


STORIES = [
    backlog,
    closed_source,
    held_terms,
    override_and_release,
    new_account,
    undated_once,
    undated_once,
    undated_again,
    undated_execution,
    number_in_two_shards,
    number_in_two_shards,
    two_trade_dates,
    likely_copy,
    execution_chain,
    numbered_chain,
    misstated_bust,
    look_alike,
    opening,
    statement,
    statement,
    dismissed,
    undated_prices,
    defined_late,
    settled,
]
