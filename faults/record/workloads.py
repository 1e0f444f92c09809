"""Writers and readers beside record.py's own. Each only records what it sent and got; the checks are in check*.py."""
import itertools
import random
import re
import time
from datetime import date, timedelta
from types import SimpleNamespace

from rig import Json, iso, now, until


STOCKS = ["D0", "D1", "D2"]


def detail(R: SimpleNamespace, account: str, token: str, r: random.Random) -> Json:
    t = now()
    a = until(
        lambda: (x := R.c.call(r.choice(R.c.names), f"/v1/accounts/{account}/detail?after={token}", timeout=2))[0]
        == 200
        and x[1],
        300,
        f"detail of {account}",
    )
    R.H["reads"].append(
        {k: v for k, v in a.items() if k not in ("charges", "books")}
        | dict(t0=t, t1=now(), mode="token", who="writer", floor=token)
    )
    return R.H["reads"][-1]


def actions(R: SimpleNamespace, r: random.Random) -> None:
    """Dividends and splits, ahead of their time and late. A stock splits 2 for 1 and back, so that no fraction arises."""
    last_split, last_dividend, splits, sent = (
        dict.fromkeys(STOCKS, now()),
        dict.fromkeys(STOCKS, 0),
        dict.fromkeys(STOCKS, 0),
        [],
    )
    paid = dict.fromkeys(STOCKS, 0)  # Dividends within half a cent of each other are refused as twins.
    for n in itertools.count():
        time.sleep(r.uniform(0.2, 1))
        if not R.running:
            return
        stock = r.choice(STOCKS)
        at = int((now() + r.uniform(-3, 1.5)) * 1000) / 1000 + 0.0005
        if sent and r.random() < 0.15:
            kind, row = r.choice(sent)
            R.H["resent"].append((kind, row, R.post("/v1/" + kind, [row], r)[0]))
            continue
        if at <= last_split[stock]:
            continue
        if r.random() < 0.35:
            if at < last_dividend[stock] and "late-splits" in R.skip:
                continue
            new, old = (2, 1) if splits[stock] % 2 == 0 else (1, 2)
            kind, row = "splits", dict(new_shares=new, old_shares=old, effective=iso(at))
        elif "dividends" in R.skip:
            continue
        else:
            paid[stock] += 1
            kind, row = "dividends", dict(
                amount=f"{0.0055 * paid[stock]:.4f}", ex_time=iso(at), **R.c.facts(pay_date=iso(at), type="regular")
            )
        op = dict(
            kind=kind,
            row=(row := dict(row, source="corporate", sequence=n, instrument=stock)),
            at=at,
            t0=now(),
            t1=None,
        )
        R.H["actions"].append(op)
        op["status"], op["token"], _ = R.post("/v1/" + kind, [row], r, twice=r.random() < 0.2)
        op["t1"] = now()
        if op["status"] != "refused":
            sent.append((kind, row))
            if kind == "splits":
                last_split[stock] = at
                splits[stock] += 1
            else:
                last_dividend[stock] = max(at, last_dividend[stock])


def add_pay_dates(R: SimpleNamespace, r: random.Random) -> None:
    """An upgrade step: the dividends are loaded again with their pay dates. The statements here accrue them from the ex time."""
    for op in list(R.H["actions"]):
        if op["kind"] == "dividends" and "pay_date" not in op["row"]:
            row = dict(op["row"], pay_date=op["row"]["ex_time"], type="regular")
            if (status := R.post("/v1/dividends", [row], r)[0]) not in ("saved", "duplicate"):
                R.H["bad"].append(f"Actions: a pay date was {status}: {row}")


def holder(R: SimpleNamespace, account: str, r: random.Random) -> None:
    """Fills that may be seconds late, and their busts and corrections, in the stocks of actions(). Now and then it asks for a past statement."""
    ops, live, number, amended, began = R.H["holders"].setdefault(account, []), [], itertools.count(), now(), now()
    while R.running:
        n, x, q, p = next(number), r.random(), 2 * r.choice([-1, 1]) * r.randint(1, 50), r.randint(36, 44)
        ms = int(max(began, now() - r.choice([0, 0, r.uniform(0, 6)])) * 1000)
        if x < 0.1:
            as_of = int(max(amended, now() - r.uniform(0, 5)) * 1000) / 1000 + 0.0012
            time.sleep(0.02)
            t = now()
            status, reply = R.c.call(
                r.choice(R.c.names),
                "/v1/reconcile",
                dict(as_of=iso(as_of), positions=[], cash=[dict(account=account, amount="0.00000000")]),
                3,
            )
            if status == 200:
                R.H["compared"].append(dict(reply, account=account, cut_off=as_of, ops=len(ops), t0=t, t1=now()))
            continue
        if x < 0.75 or not live:
            stock, key = r.choice(STOCKS), n
            row = dict(source=account, account=account, instrument=stock, price=str(p), time=iso(ms / 1000))
            kind, row = (
                ("fills", dict(row, sequence=n, quantity=q))
                if r.random() < 0.6
                else (
                    "executions",
                    dict(row, trade_date=R.today, exec_id=f"E{n}", side="buy" if q > 0 else "sell", quantity=abs(q)),
                )
            )
            stands = (stock, q, p, ms / 1000)
            live.append((n, row, stands))
        else:
            key, old, (stock, oq, _, at) = live.pop(r.randrange(max(0, len(live) - 40), len(live)))
            q, bust = abs(q) * (1 if oq > 0 else -1), r.random() < 0.5
            if "exec_id" in old:
                row = {k: old[k] for k in ("source", "trade_date", "account", "side")} | dict(
                    exec_id=f"E{n}", ref_exec_id=old["exec_id"]
                )
                kind, row = (
                    ("execution-busts", row)
                    if bust
                    else ("execution-corrections", row | dict(quantity=abs(q), price=str(p), time=iso()))
                )
            else:
                row = {k: old[k] for k in ("source", "account", "instrument", "quantity", "price")} | dict(
                    sequence=n, fill_sequence=old["sequence"], fill_time=old["time"]
                )
                kind, row = ("busts", row) if bust else ("corrections", row | dict(new_quantity=q, new_price=str(p)))
            stands = None if bust else (stock, q, p, at)
        status, token, _ = R.post("/v1/" + kind, [row], r, twice=r.random() < 0.15)
        if kind not in ("fills", "executions"):
            amended = now() + 0.01
        ops.append(dict(kind=kind, row=row, status=status, set=(key, stands), read=detail(R, account, token, r)))
        time.sleep(r.random() * 0.15 * R.pace)


def clerk(R: SimpleNamespace, account: str, r: random.Random) -> None:
    """Statements, fills from before a cut-off, suspense, dismissals and resends, over more trade dates than a shard keeps.
    Each step records its outcome, what it adds in shares of P and cash, the flags that it opens or ends, and the detail afterwards.
    """
    steps, number, sent, parked, cut_off = R.H["clerks"].setdefault(account, []), itertools.count(), [], [], None

    def day() -> str:
        return str(date.fromisoformat(R.today) + timedelta(min(3, int((now() - R.began) / R.seconds * 18) - 15)))

    def step(what: str, kind: str, row: Json, want: str, twice: bool = True, **effect: object) -> None:
        status, token, _ = R.post("/v1/" + kind, [row], r, twice=twice and r.random() < 0.15)
        steps.append(dict(what=what, row=row, status=status, want=want, read=detail(R, account, token, r), **effect))

    def trade(at: float | None = None, instrument: str = "P", text: str | None = None) -> tuple[str, Json, Json]:
        n, q = next(number), r.randint(1, 20)
        row = dict(source=account, account=account, instrument=instrument, quantity=q, price="10", time=iso(at))
        kind, row = (
            ("executions", dict(row, trade_date=day(), exec_id=f"E{n}", side="buy"))
            if text or (text is None and r.random() < 0.6)
            else ("fills", dict(row, sequence=n))
        )
        sent.append((kind, row))
        return kind, row, dict(shares=q, cash=-10 * q)

    def newest_doubt() -> int:
        reply = until(
            lambda: (x := R.c.call(r.choice(R.c.names), "/v1/doubts?limit=100000&holders=1", timeout=3))[0] == 200
            and x[1],
            300,
            "doubts",
        )
        mine = [d["position"] for d in reply["doubts"] if d.get("account") == account and d["reason"] == "suspense"]
        steps[-1]["listed"] = len(mine)
        return max(mine, default=0)

    word = lambda position: dict(account=account, position=position, operator="ops", reason="checked")
    while R.running:
        x = r.random()
        time.sleep(r.random() * 0.25 * R.pace)
        if x < 0.3:
            kind, row, effect = trade()
            step("trade", kind, row, "new", **effect)
        elif x < 0.45 and steps:
            time.sleep(0.005)
            cut_off = now()
            missed = r.randint(0, 5)
            time.sleep(0.005)
            shares, cash = (sum(s.get(k, 0) for s in steps) for k in ("shares", "cash"))
            kind, row, effect = trade()
            step("trade after the cut-off", kind, row, "new", **effect)
            body = dict(
                as_of=iso(cut_off),
                operator="ops",
                reason="statement",
                positions=[dict(account=account, instrument="P", quantity=shares + missed)],
                cash=[dict(account=account, amount=str(cash - 10 * missed))],
            )
            apply = lambda: until(
                lambda: (y := R.c.call(r.choice(R.c.names), "/v1/reconcile/apply", body, r.choice([0.3, 1, 6])))[0]
                not in (0, 503)
                and y,
                300,
                "apply",
            )
            second = R.spawn(apply) if r.random() < 0.4 else None
            status, reply = apply()
            second and second.join()
            token = reply["token"] if status == 200 else steps[-1]["read"]["token"]
            steps.append(
                dict(
                    what="statement",
                    row=body,
                    status=status,
                    want="statement",
                    reply=reply,
                    shares=missed,
                    cash=-10 * missed,
                    read=detail(R, account, token, r),
                )
            )
        elif x < 0.55 and cut_off:
            kind, row, effect = trade(cut_off - 0.002)
            step("trade from before the cut-off", kind, row, "new", waits=1)
            position = newest_doubt()
            if r.random() < 0.5:
                step("book", "bookings", word(position), "operator", waits=-1, **effect)
            else:
                step("dismiss", "dismissals", word(position), "operator", waits=-1)
        elif x < 0.6 and len(parked) < 3:
            kind, row, _ = trade(instrument="NEVER", text=True)
            step("trade in an undefined instrument", kind, row, "new", waits=1)
            outlasts_date = not parked and "old-dismissals" not in R.skip
            parked.append((now() + (R.seconds / 2 if outlasts_date else 1), newest_doubt(), row["trade_date"]))
            parked.sort()
        elif x < 0.65 and parked and now() > parked[0][0]:
            _, position, its_date = parked.pop(0)
            step("dismiss", "dismissals", word(position), "operator", waits=-1)
            for kind, row in [x for x in sent if x[1].get("trade_date") == its_date and x[1]["instrument"] == "P"][:2]:
                step("resend after a dismissal", kind, row, "repeat")
        elif x < 0.7:
            kind, row, effect = trade(text=True)
            step(
                "unbooked report",
                "unbooked-reports",
                {k: row[k] for k in ("source", "trade_date", "exec_id", "account", "side")} | dict(cause="no price"),
                "new",
                unbooked=1,
            )
            step("its trade", kind, row, "new", unbooked=-1, **effect)
        elif sent:
            kind, row = r.choice(sent)
            step("resend", kind, row, "repeat")


def operator(R: SimpleNamespace, r: random.Random) -> None:
    """Dismisses the gaps that the manual leaves to an operator, once they have stood for a second. It never dismisses another."""
    seen = {}
    while R.reading:
        status, reply = R.c.call(r.choice(R.c.names), "/v1/doubts?limit=100000&holders=1", timeout=3)
        time.sleep(0.7)
        for gap in (
            {
                d["input"][4:]
                for d in reply["doubts"]
                if re.fullmatch(r"gap (reset-[\w:]+|[\w:]+-\d{4}-.*)", d.get("input", ""))
            }
            if status == 200
            else []
        ):
            if now() - seen.setdefault(gap, now()) > 1:
                R.H["dismissed"].append(op := dict(gap=gap, t0=now(), t1=None))
                del seen[gap]
                R.post("/v1/dismissals", [dict(gap=gap, operator="ops", reason="the venue's file agrees")], r)
                op["t1"] = now()


def desk(R: SimpleNamespace, r: random.Random) -> None:
    """Firm-wide questions, and questions about the past."""
    c, token = R.c, None

    def ask(
        kind: str,
        path: str,
        body: Json | None = None,
        modes: tuple = ("token", "confirmed", "stale-ok"),
        node: str | None = None,
        **more: object,
    ) -> Json | None:
        nonlocal token
        node, mode, t = node or r.choice(c.names), r.choice(modes) if token else "confirmed", now()
        query = dict(token=f"after={token}", confirmed="").get(mode, "stale=ok")
        status, reply = c.call(node, path + ("&" if "?" in path else "?") * bool(query) + query, body, 4)
        call = dict(
            kind=kind,
            path=path,
            t0=t,
            t1=now(),
            node=node,
            mode=mode,
            floor=token if mode == "token" else None,
            status=status,
            reply=reply,
            **more,
        )
        if status not in (0, 503):
            R.H["desk"].append(call)
        if status == 200:
            token = reply["token"]
            return reply

    while R.reading:
        x = r.random()
        time.sleep(0.15 * R.pace)
        old = r.choice(R.H["reads"][-3000:] or [None])
        if x < 0.2:
            ask("list", "/v1/shortfalls?limit=1000")
        elif x < 0.27:
            ask("within", "/v1/shortfalls?limit=1000&within=0.1")
        elif x < 0.42:
            ask("export", "/v1/export")
        elif x < 0.47:
            ask("positions", "/v1/export/positions")
            ask("cash", "/v1/export/cash")
        elif x < 0.52:
            ask("stress", "/v1/stress?limit=5", dict(prices=[dict(instrument="WAVE", price="85")]))
        elif x < 0.57:
            ask("exposure", "/v1/instruments/WAVE/exposure?limit=3")
        elif x < 0.65:
            ask(
                "what-if",
                f"/v1/accounts/{r.choice(R.waves)}/what-if",
                dict(prices=[dict(instrument="WAVE", price="85")]),
            )
        elif x < 0.72:
            ask("actions", "/v1/actions", modes=["confirmed"])
        elif x < 0.75:
            pages, offset = [], 0
            while offset is not None and (
                page := ask("page", f"/v1/shortfalls?limit=8&offset={offset}", modes=["confirmed"], offset=offset)
            ):
                pages.append(page)
                offset = page.get("next_offset")
            if offset is None:
                R.H["walks"].append(pages)
        elif x < 0.8:
            site, t = r.choice("abc"), now()
            if page := R.java(site, "list"):
                R.H["reads"] += [
                    dict(a, t0=t, t1=now(), mode="java-list", who=site) for a in page["accounts"] + page["doubtful"]
                ]
        elif old and x < 0.9:
            ask(
                "past",
                f"/v1/accounts/{old['account']}?at={old['position']}",
                modes=["confirmed"],
                asked=old["position"],
            )
        elif old and x < 0.95:
            ask(
                "why",
                f"/v1/accounts/{old['account']}/why?from={old['position']}",
                modes=["confirmed"],
                asked=old["position"],
            )
        elif old:
            ask(
                "activity",
                f"/v1/accounts/{old['account']}/activity?from={old['position']}&limit=100000",
                modes=["confirmed"],
                asked=old["position"],
            )
