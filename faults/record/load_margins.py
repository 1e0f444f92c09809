"""The load `margins`: the Python client, SPAN, schedules, options, scoped tokens and venues that lose fills. check_margins.py judges it."""
import csv
import http.client
import io
import itertools
import json
import random
import re
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Collection, Iterable
from datetime import datetime, timezone
from decimal import Decimal
from typing import Any

import lossy_venue
import margin_model
from rig import Cluster, HERE, ROOT, Json, iso, now, python_client, until
from stage import H, R, args, c, new, rnd, spawn


T0 = R.T0 = H["T0"] / 1000
H.update(ops={}, streams={}, moves={})
H.update({k: [] for k in "spans schedules scoped lists beats past supposed whys stated hand open_streams".split()})
ACCOUNTS = {
    f"{stem}{i}": (method, names)
    for stem, method, names, n in (
        ("SPAN", "rules", ["OILJ", "OILS", "OILC"], 3),
        ("ALD-G", "rules", ["U", "BIO", "BIG"], 3),
        ("OPT", "portfolio", [*margin_model.OPTIONS], 2),
        ("ALD-ALL", "portfolio", ["U", "BIO", "OILJ", "OILS", "OILC", *margin_model.OPTIONS], 3),
    )
    for i in range(n)
    for names in [names]
}
CLOCKS, WAVES, SINKS = (
    [f"CLK{i}" for i in range(6)],
    [f"{p}W{i}" for i in range(6) for p in ("", "ALD-")],
    [f"SINK{i}" for i in range(100)],
)
VENUES = {f"V{i}": [f"V{i}-{j}" for j in range(3)] for i in range(6)} if "fix" not in R.skip else {}
VENUE_ACCOUNTS = [a for v in VENUES.values() for a in v]
RACES = [f"{stem}{i}" for stem in ("RATE", "MULT", "OVER", "HAND") for i in range(3)]
H["flood"] = dict.fromkeys(SINKS, 0)
shortfall = python_client()
flood_lock = threading.Lock()
venues: list[lossy_venue.Lossy] = []


def urls(r: random.Random) -> list[str]:
    return [
        f"http{'s' * args.tls}://127.0.0.1:{c.base[s + str(r.randint(1, c.shards))] + 2}" for s in r.sample("abc", 3)
    ]


def client(r: random.Random, secret: str | None = None, timeout: float | None = None) -> Any:
    return shortfall.Client(
        urls(r),
        secret or c.secret,
        ca_file=c.dir / "tls/ca.crt" if args.tls else None,
        timeout_s=timeout or r.choice([1, 3, 30]),
    )


def insist(call: Callable[[], object]) -> tuple[Any, int]:
    for tries in range(300):
        try:
            return call(), tries
        except shortfall.Unavailable:
            time.sleep(0.05)
    raise TimeoutError("no answer")


def row_of(a: Any, **more: object) -> Json:
    return dict(
        account=a.account,
        equity=a.equity,
        requirement=a.requirement,
        incomplete=a.incomplete,
        shard=a.shard,
        position=a.position,
        epoch=a.epoch,
        stale=a.stale,
        price_age_ms=a.price_age_ms,
        time=a.time,
        reasons=[
            (x.reason, x.flag, x.instrument, x.message if x.reason == "rejected_report" else "") for x in a.reasons
        ],
        **more,
    )


def raw_row(d: Json, **more: object) -> Json:
    return dict(
        {k: d[k] for k in "account incomplete shard position epoch stale price_age_ms".split()},
        equity=Decimal(d["equity"]),
        requirement=Decimal(d["requirement"]),
        time=datetime.fromisoformat(d["time"]),
        reasons=[
            (x["reason"], x["flag"], x.get("instrument"), x["message"] if x["reason"] == "rejected_report" else "")
            for x in d["reasons"]
        ],
        **more,
    )


def detail(py: Any, who: str, account: str) -> None:
    t = now()
    d = py.get(f"/v1/accounts/{account}/detail")
    marks = {p["instrument"]: Decimal(p["mark"]) for p in d["positions"]}
    H["reads"].append(
        raw_row(
            d,
            t0=t,
            t1=now(),
            who=who,
            how="detail",
            held={p["instrument"]: int(Decimal(p["quantity"])) for p in d["positions"] if Decimal(p["quantity"])},
            marks=marks,
            cash=Decimal(d["cash"].get("USD", 0)),
            schedule=d.get("schedule"),
            regulatory=d.get("regulatory_requirement"),
        )
    )


def writer(account: str, who: str, py: Any, r: random.Random) -> None:
    ops = H["ops"].setdefault(account, [])
    sent: list[Json] = []
    for n in itertools.count():
        if not R.running:
            return
        if sent and r.random() < 0.1:
            (acks, _) = insist(lambda: py.submit("fills", [r.choice(sent)]))
            if acks[0].status != "duplicate":
                H["bad"].append(f"Saved: a resent fill of {account} was {acks[0]}")
        name, q = r.choice(ACCOUNTS[account][1]), r.choice([-1, 1]) * r.randint(1, 9)
        q *= 1 if name in margin_model.MULTIPLIER else 40
        price = Decimal(margin_model.market(int((now() - T0) * 10))[name])
        sent.append(
            row := dict(
                source=account,
                sequence=n,
                account=account,
                instrument=name,
                quantity=q,
                price=price,
                time=datetime.now(timezone.utc),
            )
        )
        ops.append(op := dict(instrument=name, q=q, price=price, t0=now(), t1=None, who=who))
        [ack], tries = insist(lambda: py.submit("fills", [row]))
        op.update(t1=now(), status=ack.status, resent=ack.resent or tries > 0)
        insist(lambda: detail(py, who, account))
        time.sleep(r.random() * 0.4)


def reader(who: str, py: Any, r: random.Random) -> None:
    while R.reading:
        account, t, x = (
            r.choice(
                r.choice([[*ACCOUNTS], CLOCKS, CLOCKS, RACES, WAVES, VENUE_ACCOUNTS or WAVES, VENUE_ACCOUNTS or WAVES])
            ),
            now(),
            r.random(),
        )
        try:
            if x < 0.03:
                page = py.export() if x < 0.01 else py.shortfalls(limit=1000)
                H["lists"].append(
                    dict(
                        kind="export" if x < 0.01 else "list",
                        t0=t,
                        names=[a.account for a in page.accounts],
                        partial=page.partial_shards,
                        total=page.total,
                    )
                )
                H["reads"] += [
                    row_of(a, t0=t, t1=now(), who=who, how="list")
                    for a in page.accounts
                    if not a.account.startswith("SINK")
                ]
            elif account in ACCOUNTS and x < 0.6:
                detail(py, who, account)
            elif (a := py.read(account, stale_ok=x > 0.8)) is None:
                H["bad"].append(f"Outcomes: {account} was unknown to {who} at {t - T0:.1f}")
            else:
                H["reads"].append(row_of(a, t0=t, t1=now(), who=who, how="stale-ok" if x > 0.8 else "read"))
        except shortfall.Unavailable:
            pass
        except shortfall.Rejected as e:
            H["bad"].append(f"Outcomes: {who}'s read at {t - T0:.1f} was rejected: {e}")
        time.sleep(0.03)


def newcomer(r: random.Random) -> None:
    """Reads with no token, which must see all that anyone had saved or seen."""
    while R.reading:
        account, t, node = r.choice([*ACCOUNTS, *CLOCKS, *RACES]), now(), r.choice(c.names)
        status, d = c.call(node, f"/v1/accounts/{account}", timeout=1)
        if status == 200:
            H["reads"].append(raw_row(d, t0=t, t1=now(), who=f"new{t}", how="confirmed", node=node))
        elif status not in (0, 503):
            H["bad"].append(f"Outcomes: read of {account} at {node} at {t - T0:.1f}: {status} {d}")
        time.sleep(0.03)


def flood(name: str, r: random.Random) -> None:
    py, n, began = client(r, timeout=30), 0, now()
    while R.running:
        at = iso()
        rows = [
            dict(source=name, sequence=n + i, account=SINKS[i % 100], instrument="K", quantity=1, price="1", time=at)
            for i in range(400)
        ]
        acks, tries = insist(lambda: py.submit("fills", rows))
        if wrong := [a for a in acks if a.status != "saved" and not (a.status == "duplicate" and (a.resent or tries))]:
            H["notes" if {a.status for a in wrong} == {"duplicate"} else "bad"].append(
                f"Saved: {len(wrong)} fills of a flood at {now() - T0:.1f}: {wrong[0]}"
            )
        n += 400
        with flood_lock:
            for sink in SINKS:
                H["flood"][sink] += 4
        time.sleep(max(0, 800 / args.rate - (now() - began)))
        began = now()


def load_span(v: int, r: random.Random, timeout: float | None = None) -> tuple[int, str]:
    conn = c.http_connection(r.choice(c.names), timeout or r.choice([0.15, 0.4, 10, 10]))
    try:
        conn.request(
            "POST",
            "/v1/span?valid_through=2037-01-01",
            margin_model.span_file(v),
            {"Authorization": "Bearer " + c.secret},
        )
        reply = conn.getresponse()
        return reply.status, reply.read().decode()
    except (OSError, http.client.HTTPException):
        return 0, ""
    finally:
        conn.close()


def span_loader(r: random.Random) -> None:
    op: Json
    for v in itertools.count(1):
        time.sleep(r.uniform(1, 4))
        if not R.running:
            return
        H["spans"].append(op := dict(v=v, t0=now(), t1=None, replies=[]))
        if r.random() < 0.3:
            spawn(load_span, r.choice([v, v, v - 1]), r)
        while (reply := load_span(v, r))[0] != 200:
            op["replies"].append(reply)
            if reply[0] not in (0, 503) and "load it again" not in reply[1]:
                H["bad"].append(f"Outcomes: SPAN file {v} got {reply}")
            time.sleep(0.1)
        op["t1"] = now()
        if r.random() < 0.3 and (reply := load_span(v - 1, r, 5))[0] == 200:
            H["bad"].append(f"Saved: the older SPAN file {v - 1} got {reply}")


def scheduler(r: random.Random) -> None:
    """New versions of the schedule and late old ones, and accounts that go on and off it."""
    op: Json
    stated: dict[int, str] = {}
    py = client(r)

    def rows(v: int) -> list[Json]:
        return [dict(x, schedule="GOLD", stated_at=stated[v]) for x in margin_model.schedule_rows(v)]

    for v in itertools.count(1):
        time.sleep(r.uniform(0.2, 1.5))
        if not R.running:
            return
        stated[v] = iso(now() - 0.01)
        if v % 5 == 3:
            continue  # It comes after the next one.
        H["schedules"].append(op := dict(v=v, t0=now(), t1=None))
        acks, _ = insist(lambda: py.submit("schedules", rows(v)))
        op.update(t1=now(), status={a.status for a in acks})
        if v % 5 == 4:
            acks, _ = insist(lambda: py.submit("schedules", rows(v - 1)))
            if not (all(a.status == "refused" and "superseded" in a.reason for a in acks)):
                H["bad"].append(f"Saved: an older schedule was {acks}")
        account = r.choice([a for a in ACCOUNTS if a.startswith("ALD")])
        moves = H["moves"].setdefault(account, [])
        moves.append(op := dict(t0=now(), t1=None))
        row = dict(account=account, schedule="none" if len(moves) % 2 else "GOLD", stated_at=iso())
        [ack], _ = insist(lambda: py.submit("accounts", [row]))
        op.update(t1=now(), status=ack.status)


def subscriber(
    who: str, r: random.Random, secret: str | None = None, hand_over: bool = False, reads: bool = False
) -> None:
    events, cursor = H["streams"].setdefault(who, []), None
    while R.subscribing:
        with client(r, secret, 1) as py, py.stream(cursor=cursor) as stream:
            left = now() + r.uniform(0.5, 8) if hand_over else float("inf")
            for e in stream:
                cursor, t = e.cursor, now()
                if isinstance(e, shortfall.Heartbeat):
                    H["beats"].append((who, t, e.price_age_ms, e.stale))
                elif isinstance(e, shortfall.Listed):
                    events.append(
                        dict(
                            type="list",
                            t=t,
                            shard=e.shard,
                            accounts=[row_of(a) for a in e.accounts],
                            doubtful=[row_of(a) for a in e.doubtful],
                        )
                    )
                elif isinstance(e, shortfall.Gap):
                    events.append(dict(type="gap", t=t, shard=e.shard, reason=e.reason))
                else:
                    events.append(row_of(e.answer, type=e.kind, t=t))
                    if reads and r.random() < 0.05:  # What the stream has shown, the same client's reads show too.
                        try:
                            a = py.read(e.answer.account)
                            events[-1]["read_at"] = a.position
                            if a.position < e.answer.position:
                                H["bad"].append(f"Ordered: a read {a} is older than the same client's event {e}")
                        except shortfall.Unavailable:
                            pass
                if t > left or not R.subscribing:
                    break


def scoped(r: random.Random) -> None:
    """A client's token: it must see only ALD-*, book only there, and fail once it is revoked or has expired."""
    paths = [
        "/v1/export",
        "/v1/export/positions",
        "/v1/export/cash",
        "/v1/shortfalls?limit=1000",
        "/v1/shortfalls?within=0.9",
        "/v1/doubts",
        "/v1/suspense",
        "/v1/accounts?limit=1000",
        "/v1/instruments/WAVE/exposure",
        "/v1/accounts/W0",
        "/v1/accounts/SPAN0/detail",
        "/v1/accounts/ALD-W0",
        "/v1/accounts/W0?at=100",
        "/v1/accounts/W1/why?from=100",
        "/v1/export?at=NOW",
        "/v1/status",
        "write-other",
        "write-source",
        "write-own",
    ]
    dead: list[tuple[str, Collection[str]]] = []
    number = itertools.count()
    expiring: set[str] = set()

    def may_misjudge(node: str, secret: str, since: float) -> bool:
        """operations.md, "Expiry": each node goes by its own clock."""
        return secret in expiring and R.stepped_until.get(node, 0) > since

    def use(secret: str, state: str, path: str, excused: Collection[str] = ()) -> None:
        node, t = r.choice(c.names), now()
        if path.startswith("write"):
            row = dict(
                source="other" if path == "write-source" else "ald-1",
                sequence=next(number),
                account="SINK0" if path == "write-other" else "ALD-CASH",
                amount="1",
                time=iso(),
            )
            status, reply = c.call(node, "/v1/cash", [row], 1, secret=secret)
        else:
            status, reply = c.call(
                node,
                path.replace("NOW", iso(t - 1)[:23] + "Z") + r.choice(["", ("&" if "?" in path else "?") + "stale=ok"]),
                timeout=1,
                secret=secret,
            )
        if node not in excused and not may_misjudge(node, secret, t):
            H["scoped"].append(
                (
                    t,
                    node,
                    state,
                    path,
                    status,
                    sorted(set(re.findall(r"(?<![-\w])(?:SINK|SPAN|OPT|CLK|W|V\d-)\d+", json.dumps(reply))))
                    if status == 200
                    else str(reply)[:200],
                )
            )

    for n in itertools.count():
        if not R.running:
            return
        expires = now() + 6 if n % 3 == 2 else None
        status, issued = c.call(
            r.choice(c.names),
            "/v1/tokens",
            dict(
                name=f"ald{n}",
                roles=["read", "fills"],
                sources=["ald-*"],
                accounts=["ALD-*"],
                **({"expires": iso(expires)} if expires else {}),
            ),
        )
        if status != 200:
            time.sleep(0.3)
            continue
        if expires:
            expiring.add(issued["secret"])
        opened, streams = now(), held_open(issued["secret"])
        for path in r.sample(paths, len(paths)):
            use(issued["secret"], "live" if not expires or now() < expires - 1.2 else "either", path)
            if dead:
                secret, unconfirmed = r.choice(dead[-3:])
                use(secret, "dead", r.choice(paths), unconfirmed)
            time.sleep(0.1)
        if expires:
            time.sleep(max(0, expires - now() + 0.05))
            dead.append((issued["secret"], ()))
        else:
            done = until(
                lambda: (x := c.call(r.choice(c.names), f"/v1/tokens/ald{n}", method="DELETE", timeout=15))[0] == 200
                and x[1],
                200,
                "revoke",
            )
            dead.append((issued["secret"], done["unconfirmed_nodes"]))
        H["open_streams"] += [
            (expires or now(), x)
            for x in streams
            if x["node"] not in dead[-1][1] and not may_misjudge(x["node"], issued["secret"], opened)
        ]


def desk(r: random.Random) -> None:
    """What-ifs and stresses at stated prices, and questions about the past of answers that were seen."""
    rows: list[tuple[Json, Json, tuple[str, int] | None]]
    while R.reading:
        time.sleep(0.25)
        x, node, t, step = r.random(), r.choice(c.names), now(), r.randrange(840)
        old = next(
            (
                a
                for a in r.sample(H["reads"], min(30, len(H["reads"])))
                if a["account"] in ACCOUNTS or a["account"] in RACES
            ),
            None,
        )
        prices = [dict(instrument=i, price=p) for i, p in margin_model.market(step).items()]
        if x < 0.3:
            account = r.choice([*ACCOUNTS])
            fill = (r.choice(ACCOUNTS[account][1]), r.choice([-7, 5]))
            status, d = c.call(
                node,
                f"/v1/accounts/{account}/what-if",
                dict(prices=prices, fills=[dict(instrument=fill[0], quantity=fill[1])]),
                3,
            )
            rows = [(d["actual"], d["supposed"], fill)] if status == 200 else []
        elif x < 0.4:
            status, d = c.call(node, "/v1/stress?limit=1000", dict(prices=prices), 3)
            rows = (
                [(a | a["actual"], a, None) for a in d["accounts"] if a["account"] in ACCOUNTS] if status == 200 else []
            )
        elif old:
            rows, path = [], f"/v1/accounts/{old['account']}"
            at = old["time"].isoformat().replace("+00:00", "Z")
            kind, path = r.choice(
                [
                    ("position", f"{path}?at={old['position']}"),
                    ("time", f"{path}?at={at}"),
                    ("why", f"{path}/why?from={old['position']}"),
                ]
                * 2
                + [("export", f"/v1/export?at={at}")]
            )
            status, d = c.call(node, path, timeout=6)
            if status == 200 and kind == "why":
                H["whys"].append((old, d, t))
            elif status == 200:
                H["past"] += [
                    (kind, old, raw_row(a, t0=t, node=node))
                    for a in d.get("accounts", [d])
                    if not a["account"].startswith("SINK")
                ]
            elif status in (400, 404):
                H["past"].append(("refused", old, f"{node} at {t - T0:.0f}: {kind} {d}"))
                continue
        else:
            continue
        H["supposed"] += [
            dict(
                account=a["account"],
                shard=a["shard"],
                position=a["position"],
                t0=t,
                t1=now(),
                step=step,
                fill=fill,
                equity=Decimal(b["equity"]),
                requirement=Decimal(b["requirement"]),
            )
            for a, b, fill in rows
        ]
        if status not in (0, 200, 503):
            H["bad"].append(f"Outcomes: a desk's question at {node} at {t - T0:.0f}: {status} {d}")


race_numbers = itertools.count(1)


def racer(r: random.Random) -> None:
    """Statements of a rate, a multiplier and an override, whose stated_at is in no order. Calls are given up early, so that copies come late."""
    while R.running:
        n, what, at = next(race_numbers), r.choice(["RATE", "MULT", "OVER"]), max(T0 + 1, now() - r.uniform(0.01, 2))
        account = r.choice(RACES[3:6])
        kind, row = dict(
            RATE=("instruments", dict(instrument="RATE", long_rate=f"{0.25 + n / 10000:.4f}")),
            MULT=("accounts", dict(account=account, house_multiplier=f"{1 + n / 2500:.4f}")),
            OVER=(
                "overrides",
                dict(
                    instrument="OVER",
                    price=f"{100 + n / 100:.2f}",
                    operator="ops",
                    reason="r",
                    good_until=iso(T0 + 9000),
                ),
            ),
        )[what]
        H["stated"].append(op := dict(key=account if what == "MULT" else what, n=n, at=at, t0=now(), t1=None, tries=0))
        while (
            x := c.call(
                r.choice(c.names), "/v1/" + kind, [row | dict(stated_at=iso(at))], r.choice([0.02, 0.05, 0.3, 5])
            )
        )[0] in (0, 503):
            op["tries"] += 1
            time.sleep(0.03)
        op.update(t1=now(), reply=x[1]["results"][0] if x[0] in (200, 422) else dict(status=x))
        time.sleep(r.random() * 0.5)


def pricer(r: random.Random) -> None:
    """A price by hand that is good for a second or two."""
    for n in itertools.count(1):
        if not R.running:
            return
        H["hand"].append(good_until := now() + r.uniform(0.5, 2))
        c.call(
            r.choice(c.names),
            "/v1/marks",
            [dict(instrument="HAND", price=f"{100 + n / 100:.2f}", time=iso(now() - 0.01), good_until=iso(good_until))],
            1,
        )
        time.sleep(r.uniform(0.3, 2.5))


def held_open(secret: str) -> Iterable[Json]:
    """Follows the stream with a token that is about to be revoked, at every site."""

    def follow(node: str, seen: Json) -> None:
        conn = c.http_connection(node, 30)
        try:
            conn.request("GET", "/v1/shortfalls/stream?updates=0.01", headers={"Authorization": "Bearer " + secret})
            reply = conn.getresponse()
            while reply.status == 200 and (line := reply.readline()) and R.subscribing:
                if line.startswith(b"data:") and b'"account"' in line:
                    seen["last"] = max(
                        [
                            seen["last"],
                            *(
                                datetime.fromisoformat(x.decode()).timestamp()
                                for x in re.findall(rb'"time":"([^"]+)"', line)
                            ),
                        ]
                    )
                    seen["others"] |= set(re.findall(rb'"account":"((?!ALD-)[^"]*)"', line))
        except (OSError, http.client.HTTPException):
            pass
        conn.close()

    streams = {node: dict(node=node, last=0, others=set()) for node in rnd.sample(c.names, 2)}
    for x in streams.items():
        spawn(follow, *x)
    return streams.values()


def recompute() -> None:
    seen = [a for a in H["reads"] if a["how"] == "list" and a["account"] in ACCOUNTS]
    for a in rnd.sample(seen, min(4, len(seen))):
        for node in rnd.sample([n for n in c.names if n[1] == str(a["shard"])], 3):
            if not (done := c.cli("recompute", c.data(node), "--position", a["position"])).returncode:
                H["recomputed"].append((a["shard"], a["position"], list(csv.DictReader(io.StringIO(done.stdout)))))
                break


def final(label: str) -> None:
    for site in "abc":
        H["finals"].append(
            dict(
                label=f"{label} {site}",
                t0=now(),
                accounts=[raw_row(a) for a in c.get("/v1/export", site + "1")["accounts"]],
            )
        )


def configure(c: Cluster) -> None:
    with (c.dir / "cluster.toml").open("a") as toml:
        for i, sender in enumerate(VENUES):
            toml.write(
                f'\n[[fix_sessions]]\nsource = "{sender.lower()}"\nsender_comp_id = "{sender}"\nresends = true\nhours = "{["always", "none"][i % 2]}"\naccounts = ["{sender}-*"]\n'
                + 'trades_from = "first-logon"\n' * (c.first_build == ROOT)
            )


def read_at(node: str, seconds: float) -> None:
    end = now() + seconds
    while now() < end:
        account, t, mode = rnd.choice([*ACCOUNTS, *CLOCKS]), now(), rnd.choice(["", "?stale=ok"])
        status, d = c.call(node, f"/v1/accounts/{account}{mode}", timeout=0.5)
        if status == 200:
            H["reads"].append(
                raw_row(d, t0=t, t1=now(), who=f"old{t}", how="stale-ok" if mode else "confirmed", node=node)
            )
        time.sleep(0.02)


def start() -> None:
    sys.setswitchinterval(0.001)
    R.read_at, R.fix_secret = read_at, c.issue("venues", "fills")
    assert set(c.post("instruments", margin_model.instruments())) <= {"saved", "duplicate"}
    assert (reply := load_span(0, rnd, 30))[0] == 200, reply
    assert "refused" not in c.post(
        "schedules", [dict(x, schedule="GOLD", stated_at=iso(T0)) for x in margin_model.schedule_rows(0)]
    )
    c.post(
        "accounts",
        [
            dict(account=a, method=m, cash="100000", complete=True, stated_at=iso(T0))
            | ({"schedule": "GOLD"} if a.startswith("ALD") else {})
            for a, (m, _) in ACCOUNTS.items()
        ]
        + [dict(account=a) for a in CLOCKS + SINKS + VENUE_ACCOUNTS + ["ALD-CASH"]]
        + [dict(account=a, cash=str(-7000 - 90 * i)) for i, a in enumerate(WAVES)],
    )
    c.post(
        "positions",
        [dict(account=a, instrument="CLK", quantity=1, complete=True) for a in CLOCKS]
        + [dict(account=a, instrument="WAVE", quantity=100, complete=True) for a in WAVES],
    )
    c.post(
        "instruments",
        [
            dict(
                instrument=i,
                kind="stock",
                price="100",
                feed="manual",
                good_until=iso(T0 + 9000 * (i != "HAND") + 30),
                stated_at=iso(T0),
            )
            for i in ("RATE", "MULT", "OVER", "HAND")
        ],
    )
    c.post("accounts", [dict(account=a, stated_at=iso(T0)) for a in RACES])
    c.post("positions", [dict(account=a, instrument=a[:4], quantity=100, complete=True) for a in RACES])
    portal = until(
        lambda: (x := c.call("a1", "/v1/tokens", dict(name=f"portal{now()}", roles=["read"], accounts=["ALD-*"])))[0]
        == 200
        and x[1],
        20,
        "token",
    )["secret"]
    feeds = [f"http{'s' * args.tls}://127.0.0.1:{c.base[s + '1'] + 2}" for s in "abc"]
    c.helpers.append(
        subprocess.Popen(
            [
                sys.executable,
                HERE / "python_feed.py",
                c.dir / "admin.token",
                str(T0),
                c.scratch / "ticks",
                c.dir / "tls/ca.crt" if args.tls else "-",
                *feeds,
            ]
        )
    )
    time.sleep(2)
    shared = {f"py{i}": client(new()) for i in range(3)}
    for i, account in enumerate(ACCOUNTS):
        spawn(writer, account, f"py{i % 3}", shared[f"py{i % 3}"], new(), join=True)
    for who in [*shared, *shared]:
        spawn(reader, who, shared[who], new())
    for asker in (newcomer, newcomer, desk, desk):
        spawn(asker, new())
    for name in ("f1", "f2"):
        spawn(flood, name, new(), join=True)
    for job in (span_loader, scheduler, scoped, racer, racer, racer, pricer):
        spawn(job, new(), join=True)
    spawn(subscriber, "steady", new())
    spawn(subscriber, "session", new(), None, False, True)
    spawn(subscriber, "moving", new(), None, True)
    spawn(subscriber, "portal", new(), portal, True)
    venues[:] = [
        lossy_venue.Lossy(R, sender, accounts, ["always", "none"][i % 2], new())
        for i, (sender, accounts) in enumerate(VENUES.items())
    ]
    for v in venues:
        spawn(v.play)


def stop() -> None:
    """Each of these clients stops by itself."""


def before_power_cut() -> None:
    time.sleep(7)
    final("live")
    time.sleep(1)


def after_power_cut() -> None:
    final("after a power cut")
    time.sleep(1)


def close() -> None:
    H.update(
        accounts=ACCOUNTS,
        ticks=[int(x) for x in (c.scratch / "ticks").read_text().split()],
        venues={v.sender: dict(made=v.made, rounds=v.rounds, links=v.links, accounts=v.accounts) for v in venues},
    )
