"""The load `ledgers`: HTTP, Java, stream and FIX clients, with modelled accounts, statements and a flood. check.py judges it."""
import csv
import http.client
import io
import itertools
import json
import os
import queue
import random
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import mixed
import venue
import workloads
from rig import Cluster, DAY, Json, iso, now, scope, shard_of, until
from stage import H, PULSE, R, args, c, ids, new, rnd, spawn


T0 = H["T0"]
H.update(ops={}, streams={}, holders={}, clerks={})
H.update(
    {
        k: []
        for k in "terms posts tokens refusals stalls actions resent compared dismissed desk walks mixed beats roles".split()
    }
)
GOOD_UNTIL = iso(now() + DAY)
LEDGERS = [f"L{i}" for i in range(8)]
SOURCES = dict(BOTH="both", SOLO="solo", ROAM="roam", DAILY="daily", GONE="shared", TWIN="shared")


def each_shard(*stems: str) -> list[str]:
    return [c.account_in(s, stem) for s in range(1, args.shards + 1) for stem in stems]


CLOCKS, WAVES, HOLDERS, CLERKS = (
    each_shard("CLK-", "CLK2-"),
    [f"W{i}" for i in range(12)],
    each_shard("HA", "HB"),
    each_shard("TA", "TB"),
)
VENUES = {sender: venue.Venue(sender, each_shard(f"FIX{sender}-"), source) for sender, source in SOURCES.items()}
FIXED = [a for v in VENUES.values() for a in v.accounts]
OTHERS = HOLDERS + CLERKS + mixed.ACCOUNTS * ("mixed" not in R.skip)
bridge: subprocess.Popen[str]
waiting: dict[str, queue.Queue[Json | None]] = {}


def java(site: str, *words: object) -> Json | None:
    box: queue.Queue[Json | None]
    waiting[i := str(next(ids))] = box = queue.Queue()
    assert bridge.stdin
    os.write(bridge.stdin.fileno(), (" ".join(map(str, (i, site, *words))) + "\n").encode())
    sent, reply = now(), box.get(timeout=150)
    if reply != dict(status="full"):
        return reply
    # A shard with full disks refuses inputs, and its senders must try again (limits.md).
    if sent > R.full_until + 5:
        H["bad"].append(f"Outcomes: {words} was refused for a full disk, though all had room")
    time.sleep(0.2)
    return java(site, *words)


def listen() -> None:
    assert bridge.stdout
    for line in bridge.stdout:
        head, text = line.split(" ", 1)
        value = json.loads(text)
        if head == "stream":
            H["streams"].setdefault("java", []).append(value)
        elif head == "session":
            H["streams"].setdefault("session", []).append(dict(value, received=now()))
        elif head == "stall":
            H["stalls"].append((now(), value))
        elif head == "bad":
            H["bad"].append("Ordered: " + value)
        else:
            waiting.pop(head).put(value)


def post(path: str, rows: list[Json] | Json, r: random.Random, twice: bool = False) -> tuple[str, str, bool]:
    """Sends until acknowledged; sometimes to two sites at once. Returns (status, token, whether it was the only copy)."""

    def attempt(node: str) -> Json | None:
        t = now()
        status, reply = c.call(node, path, rows, timeout=r.choice([0.3, 1, 5]))
        H["posts"].append((node, t, now(), status))
        if status not in (0, 200, 422, 503):
            H["bad"].append(f"Outcomes: {path} {rows} got {status} {reply}")
            raise ValueError(reply)
        return reply if status in (200, 422) else None

    tries = 0
    while True:
        if twice:
            spawn(attempt, r.choice(c.names))
        if reply := attempt(r.choice(c.names)):
            return reply["results"][0]["status"], reply["token"], tries == 0 and not twice
        time.sleep(0.03)
        tries += 1


def ledger(account: str, r: random.Random) -> None:
    """One writer for each account, so that its states form a line. op['set'] is what stands for each trade afterwards."""
    ops, live, history, day, number = H["ops"].setdefault(account, []), [], [], 0, itertools.count()
    home, date, first_sent = r.choice("abc"), iso()[:10], {}

    def do(
        kind: str, row: Json | None, want: str = "saved", via_java: tuple[Any, ...] | None = None, **effect: object
    ) -> None:
        before = ops[-1]["token"] if ops else None
        op = dict(kind=kind, t0=now(), t1=None, want=want, **effect)
        ops.append(op)
        if via_java and r.random() < 0.4:
            ack = until(lambda: java(home, *(via_java or ())), 200, "java")
            op.update(status=ack["status"], token=ack["token"], only=False, t1=now())
            H["reads"].append(
                dict(ack["answer"], t0=op["t0"], t1=op["t1"], mode="java", who=home, floor=ack["token"], ack=True)
            )
        else:
            status, token, only = post(
                "/v1/" + kind, [row] if row else {}, r, twice=want == "saved" and r.random() < 0.15
            )
            op.update(status=status, token=token, only=only, t1=now())
        if want == "saved" and row:
            history.append((kind, row))
            first_sent[id(row)] = dict(token=before, number=row.get("sequence"))

    while R.running:
        source, x, ms = f"{account}-{day}", r.random(), int(now() * 1000)
        instrument = r.choice(
            ["SPLIT", "SPLIT", "OVER", "RATE", f"FUT{min(9, len(H['terms']) // 20)}"]
            + [f"LATE{min(39, len(H['terms']) // 7)}"] * (r.random() < 0.05)
        )
        q, p, n = r.choice([-1, 1]) * r.randint(1, 50), r.randint(1, 99), next(number)
        text = r.random() < 0.3
        if text:
            row = dict(
                source=source,
                trade_date=date,
                exec_id=f"E{n}",
                account=account,
                side="buy" if q > 0 else "sell",
                instrument=instrument,
                quantity=abs(q),
                price=str(p),
                time=iso(ms / 1000),
            )
        else:
            row = dict(
                source=source,
                sequence=n,
                account=account,
                instrument=instrument,
                quantity=q,
                price=str(p),
                time=iso(ms / 1000),
            )

        def amend(trade: tuple[Any, ...], bust: bool) -> tuple[Any, ...]:
            key, old, (i, oq, _, at) = trade
            nq, np, m = (1 if oq > 0 else -1) * r.randint(1, 50), r.randint(1, 99), next(number)
            if "exec_id" in old:
                a = {k: old[k] for k in ("source", "trade_date", "account", "side")} | dict(
                    exec_id=f"E{m}", ref_exec_id=old["exec_id"]
                )
                return (
                    ("execution-busts", a, None)
                    if bust
                    else (
                        "execution-corrections",
                        a | dict(quantity=abs(nq), price=str(np), time=iso()),
                        (i, nq, np, at),
                    )
                )
            a = {k: old[k] for k in ("source", "account", "instrument", "quantity", "price")} | dict(
                sequence=m, fill_sequence=old["sequence"], fill_time=old["time"]
            )
            return (
                ("busts", a, None)
                if bust
                else ("corrections", a | dict(new_quantity=nq, new_price=str(np)), (i, nq, np, at))
            )

        trade = (n, row, (instrument, q, p, ms))
        if x < 0.50:
            do(
                "executions" if text else "fills",
                row,
                via_java=("execution", source, date, f"E{n}", account, instrument, q, p, ms)
                if text
                else ("fill", source, n, account, instrument, q, p, ms),
                set=(n, trade[2]),
            )
            live.append(trade)
        elif x < 0.60:
            do(
                "cash",
                dict(source=source, sequence=n, account=account, amount=str(q * 10), time=iso(ms / 1000)),
                via_java=("cash", source, n, account, q * 10, ms),
                cash=q * 10,
            )
        elif x < 0.78 and live:
            old = live.pop(r.randrange(len(live)))
            kind, a, stands = amend(old, r.random() < 0.5)
            do(kind, a, set=(old[0], stands))
        elif x < 0.84:
            kind, a, stands = amend(trade, r.random() < 0.5)
            do(kind, a, orphans=1)
            do("executions" if text else "fills", row, set=(n, stands), orphans=-1)
        elif x < 0.98 and history:
            kind, copy = r.choice(history)
            if copy["source"] != source:
                do(kind, copy, want="refused", copy_of=first_sent[id(copy)])
            elif kind in ("fills", "executions") and r.random() < 0.5:
                do(
                    kind,
                    dict(copy, price="777"),
                    want="conflict",
                    clash=(copy["sequence"] if kind == "fills" else int(copy["exec_id"][1:]), copy["instrument"]),
                )
            else:
                do(kind, copy, want="duplicate")
        elif x > 0.992:
            do(f"sources/{source}/close", None)
            day += 1
            live.clear()
        time.sleep(r.random() * 0.04 * args.pace)


def admin(r: random.Random) -> None:
    for n in itertools.count():
        if not R.running:
            return
        ms, step = int(now() * 1000) - 3, n % 7
        op: Json = dict(t0=now(), t1=None, ms=ms)

        def via_http(kind: str, row: Json, **effect: object) -> None:
            op.update(kind=kind, **effect)
            H["terms"].append(op)
            edit = dict(stated_at=iso(ms / 1000)) if kind == "overrides" or row["instrument"] == "RATE" else {}
            life = dict(good_until=GOOD_UNTIL) if kind == "overrides" else {}
            op["status"], op["token"], _ = post("/v1/" + kind, [row | edit | life], r)

        def via_java(kind: str, *words: object, **effect: object) -> None:
            op.update(kind=kind, **effect)
            H["terms"].append(op)
            site, t = r.choice("abc"), now()

            # A change whose stamp took over 500 ms may fail having changed nothing (firm-wide-inputs.md). No other failure is excused.
            def insist() -> Json:
                while not (ack := java(site, *words)):
                    H["bad"].append(
                        f"Wait: {kind} had no answer for 120 s"
                    )  # Its outcome is unknown, so it goes again.
                return ack

            while (ack := insist())["status"] == "overtaken" and now() - t > 0.5:
                op["overtaken"], t = op.get("overtaken", 0) + 1, now()
            op["status"], op["token"] = ack["status"], ack["token"]

        p = r.randint(1, 9) * 16
        if step == 0 and n < 140:
            via_http(
                "splits",
                dict(
                    source="actions",
                    sequence=n,
                    instrument="SPLIT",
                    new_shares=2,
                    old_shares=1,
                    effective=iso(ms / 1000),
                ),
            )
        elif step in (0, 1):
            via_http("marks", dict(instrument="SPLIT", price=str(p), time=iso(ms / 1000)), instrument="SPLIT", price=p)
        elif step == 2 and n % 2:
            via_http("overrides", dict(instrument="OVER", price=str(p), operator="ops", reason="r"), price=p)
        elif step == 2:
            via_java("overrides", "override", "OVER", p, price=p)
        elif step == 3:
            via_java("releases", "release", "OVER")
        elif step == 4 and n // 7 < 40:
            via_http(
                "instruments",
                dict(instrument=f"LATE{n // 7}", kind="stock", price="40"),
                instrument=f"LATE{n // 7}",
                rate=25,
            )
        elif step == 5:
            via_http(
                "instruments",
                dict(instrument="RATE", kind="stock", price="40", long_rate=f"0.{p // 16}0"),
                instrument="RATE",
                rate=p // 16 * 10,
            )
        elif step == 6 and n % 21 == 20 and n // 21 < 10:
            via_http(
                "expiries",
                dict(instrument=f"FUT{n // 21}", price=str(p - 50)),
                instrument=f"FUT{n // 21}",
                price=p - 50,
            )
        else:
            via_http("marks", dict(instrument="OVER", price=str(p), time=iso(ms / 1000)), instrument="OVER", price=p)
        op["t1"] = now()
        time.sleep(r.random() * 0.6)


def reader(who: str, r: random.Random) -> None:
    token = None
    while R.reading:
        account = r.choice(r.choice([LEDGERS, LEDGERS, CLOCKS, CLOCKS, WAVES, FIXED, FIXED, OTHERS]))
        t = now()
        if who in "abc":
            if a := java(who, "read", account):
                H["reads"].append(dict(a, t0=t, t1=now(), mode="java", who=who))
        else:
            node, mode = who[:2], r.choice(["token", "confirmed", "stale-ok"]) if token else "confirmed"
            if mode == "token":  # Someone else's newest token, often from another site.
                token = (
                    next((x["token"] for x in H["reads"][:-20:-1] if "token" in x), token)
                    if r.random() < 0.5
                    else token
                )
            query = {"token": f"?after={token}", "confirmed": "", "stale-ok": "?stale=ok"}[mode]
            status, a = c.call(node, f"/v1/accounts/{account}{query}", timeout=4)
            if status == 200:
                assert a is not None
                H["reads"].append(
                    dict(a, t0=t, t1=now(), mode=mode, who=who, node=node, floor=token if mode == "token" else None)
                )
                token = a["token"]
            elif status not in (0, 503):
                H["bad"].append(f"Outcomes: read of {account} at {node}: {status} {a}")
        time.sleep(0.012 * args.pace)


def subscriber(who: str, r: random.Random) -> None:
    events, last = H["streams"].setdefault(who, []), None
    while R.subscribing:
        conn = c.http_connection(r.choice(c.names), 0.7)
        try:
            conn.request(
                "GET",
                "/v1/shortfalls/stream",
                headers={"Authorization": "Bearer " + c.secret} | ({"Last-Event-ID": last} if last else {}),
            )
            reply, fields, left = conn.getresponse(), {}, r.randint(3, 150)
            events.append(dict(type="connect"))
            while reply.status == 200 and left and (line := reply.readline().decode()).endswith("\n"):
                if line.strip():
                    key, _, value = line.strip().partition(": ")
                    fields[key] = value
                    continue
                if fields.get("event") == "error":
                    break
                if "id" in fields:
                    last, left = fields["id"], left - 1
                    if fields["event"] == "heartbeat":
                        H["beats"].append(json.loads(fields["data"]))
                    else:
                        events.append(dict(json.loads(fields["data"]), type=fields["event"]))
                fields = {}
        except (OSError, http.client.HTTPException):
            pass
        conn.close()
        time.sleep(0.05)


def revoker(r: random.Random) -> None:
    """Issues a token, tries it within and beyond its role at every node, revokes it, and keeps trying it."""
    for n in itertools.count():
        if not R.running:
            return
        role = r.choice(["read", "fills", "read fills"])
        status, issued = c.call(
            r.choice(c.names), "/v1/tokens", dict(name=f"t{n}", roles=role.split(), **scope(role.split()))
        )

        def use(node: str, secret: str, role: str) -> int:
            path, body = (
                ("/v1/accounts/L0?stale=ok", None)
                if "read" in role
                else ("/v1/cash", [dict(source="roles", sequence=next(ids), account=PULSE[1], amount="1")])
            )
            return c.call(
                node,
                path,
                body,
                secret=secret,
                timeout=0.5,
            )[0]

        if status not in (0, 200, 503):
            H["bad"].append(f"Tokens: a token was not issued: {status} {issued}")
        if status == 200:
            for node in c.names:
                for tried in ("read", "fills"):
                    H["roles"].append((node, role, tried, use(node, issued["secret"], tried), now()))
            done = until(
                lambda: (x := c.call(r.choice(c.names), f"/v1/tokens/t{n}", method="DELETE", timeout=15))[0] == 200
                and x[1],
                200,
                "revoke",
            )
            H["tokens"].append((issued["secret"], role, done["unconfirmed_nodes"]))
        for secret, role, unconfirmed in H["tokens"][-1:] + r.sample(H["tokens"], min(2, len(H["tokens"]))):
            for node in c.names:
                if node not in unconfirmed:
                    H["roles"].append((node, "revoked", role, use(node, secret, role), now()))
        time.sleep(1)


def probe(site: str, seconds: float) -> None:
    """Reads at a site that is cut off, without waiting for one refusal before the next."""
    old = [x for x in H["reads"] if "token" in x and x["t1"] < now() - 0.5 and x.get("node") == f"{site}{x['shard']}"]
    tokens = {x["shard"]: x["token"] for x in old}

    def one(node: str, account: str, mode: str) -> None:
        token = tokens.get(shard_of(account, args.shards))
        if mode == "token" and not token:
            return  # A starved site may have answered no read of that shard yet.
        t = now()
        status, a = c.call(
            node,
            f"/v1/accounts/{account}" + {"token": f"?after={token}", "confirmed": "", "stale-ok": "?stale=ok"}[mode],
        )
        if status == 200:
            H["reads"].append(
                dict(a, t0=t, t1=now(), mode=mode, who="probe", node=node, floor=token if mode == "token" else None)
            )
        H["refusals"].append((site, t, now(), status, mode))

    end = now() + seconds
    while now() < end:
        spawn(
            one,
            site + str(rnd.randint(1, args.shards)),
            rnd.choice(CLOCKS),
            rnd.choice(["token", "confirmed", "stale-ok"]),
        )
        time.sleep(0.02)


def configure(c: Cluster) -> None:
    second_copy = ["both", "--sender", "BOTH", "--target", venue.SECOND_TARGET, "--copy", "backup"]
    for words in [[source, "--sender", sender] for sender, source in SOURCES.items()] + [second_copy]:
        declared = ["--resends", "true", "--hours", venue.hours_of(words[2])]
        declared += ["--trades-from", "first-logon"] * ("--trades-from" in c.cli("fix-session", "--help").stdout)
        done = c.cli("fix-session", *words, *declared)
        assert done.returncode == 0, done


def final_export(label: str) -> None:
    for site in "abc":
        t = now()
        H["finals"].append(
            dict(
                label=f"{label} {site}",
                t0=t,
                **{
                    k: c.get("/v1/export" + path, site + "1")[k]
                    for k, path in dict(accounts="", positions="/positions", cash="/cash").items()
                },
            )
        )


def recompute(most: int = 4) -> None:
    """Some exports, against the reference calculation from the files of a node that has that history. Another site's is tried first."""

    def one(job: tuple[str, Json]) -> tuple[Json, list[Json] | str]:
        site, tag = job
        for other in [s for s in "abc" if s != site] + [site]:
            done = c.cli("recompute", c.dir / "data" / f"{other}{tag['shard']}", "--position", tag["position"])
            if done.returncode == 0:
                return tag, list(csv.DictReader(io.StringIO(done.stdout)))
        return tag, done.stderr[-300:]

    exports = [x for x in H["desk"] if x["kind"] == "export" and x["status"] == 200]
    with ThreadPoolExecutor(3) as pool:
        H["recomputed"] = list(
            pool.map(
                one,
                [(x["node"][0], tag) for x in exports[:: -max(1, len(exports) // most)] for tag in x["reply"]["tags"]],
            )
        )


def set_up() -> None:
    complete = dict(complete=True)
    c.post(
        "instruments",
        [
            dict(instrument=i, kind="stock", price=p) | ({"max_move": "0.5"} if i in ("WAVE", "K") else {})
            for i, p in dict(K="2", CLK="0", WAVE="100", SPLIT="64", OVER="40", RATE="40").items()
        ]
        + [dict(instrument="CLK2", kind="stock", price="0", feed="aux")]
        + [
            dict(instrument=f"FUT{i}", kind="future", price="50", multiplier=10, contract_margin="70", max_move="2")
            for i in range(10)
        ]
        + [
            dict(
                instrument=i,
                kind="stock",
                price="10" if i == "P" else "64",
                feed="manual",
                good_until=GOOD_UNTIL,
                max_move="1",  # Holders trade at about 40, whether the mark is 64 or 32.
            )
            for i in workloads.STOCKS + ["P"]
        ],
    )
    c.post(
        "marks",
        [dict(instrument=i, price="64", time=iso(), good_until=GOOD_UNTIL) for i in workloads.STOCKS],
    )
    c.post(
        "accounts",
        [dict(account=a) for a in LEDGERS + CLOCKS + FIXED + HOLDERS + CLERKS + [f"SINK{i}" for i in range(200)]]
        + [dict(account=a, cash=str(-6300 - 450 * (i // 2))) for i, a in enumerate(WAVES)]
        + [dict(account=f"PSHORT{i}", cash=str(-(10**13) + 1000 * i)) for i in range(10)]
        + [dict(account=f"PDOUBT{i}", cash=str(1000 + i), **complete) for i in range(60)],
    )
    c.post(
        "positions",
        [dict(account=a, instrument=a.split("-")[0], quantity=1, **complete) for a in CLOCKS]
        + [dict(account=a, instrument="WAVE", quantity=100, **complete) for a in WAVES]
        + [dict(account=f"PSHORT{i}", instrument="P", quantity=1, **complete) for i in range(10)],
    )
    c.post(
        "fills",
        [
            dict(
                source="parked", sequence=i, account=f"PDOUBT{i}", instrument="NEVER", quantity=1, price="1", time=iso()
            )
            for i in range(60)
        ],
    )
    if "mixed" not in R.skip:
        mixed.set_up(R)


def start() -> None:
    global bridge
    R.__dict__.update(post=post, java=java, probe=probe, waves=WAVES, fix_secret=c.issue("venues", "fills"))
    set_up()
    bridge = c.helper("Bridge", c.dir, T0, round(5 * args.pace))
    spawn(listen)
    R.began = now()
    java("a", "flood", args.rate)
    for a in LEDGERS:
        spawn(ledger, a, new(), join=True)
    spawn(admin, new(), join=True)
    spawn(revoker, new(), join=True)
    spawn(workloads.actions, R, new(), join=True)
    for a in HOLDERS:
        spawn(workloads.holder, R, a, new(), join=True)
    for a in CLERKS:
        spawn(workloads.clerk, R, a, new(), join=True)
    for name in [f"m{i}" for i in range(args.mixers)] * ("mixed" not in R.skip):
        spawn(mixed.play, R, name, new(), join=True)
    for style, sender, node, trades in (
        ("copy", "BOTH", "a1", True),
        ("copy", "BOTH", c.names[-1], False),
        ("steady", "SOLO", "b1", True),
        ("roaming", "ROAM", "a1", True),
        ("daily", "DAILY", c.names[-2], True),
        ("abrupt", "GONE", "b1", True),
        ("copy", "TWIN", "c1", True),
    ):
        spawn(venue.play, R, style, VENUES[sender], node, new(), trades, join=True)
    for who in [*"abc", *c.names]:
        spawn(reader, who, new())
    for who in ("sse1", "sse2"):
        spawn(subscriber, who, new())
    spawn(workloads.operator, R, new())
    spawn(workloads.desk, R, new())
    spawn(workloads.desk, R, new())


def stop() -> None:
    c.trading_ended = True
    H["flood"] = java("a", "stop")


def before_power_cut() -> None:
    time.sleep(1)
    final_export("at the end")
    time.sleep(5)
    final_export("live")
    time.sleep(1)


def after_power_cut() -> None:
    final_export("at a cold start")
    time.sleep(5)
    final_export("after a cold start")
    post("/v1/dismissals", [dict(gap="GONE", stated_at=iso(), operator="ops", reason="the venue's file agrees")], rnd)
    time.sleep(1)
    final_export("after the dismissal")
    time.sleep(3)


def close() -> None:
    H["venues"] = {sender: v.record() for sender, v in VENUES.items()}
