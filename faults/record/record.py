"""Records HTTP, Java, stream and FIX clients of a three-site cluster under faults, then checks the record (check.py).

    python3 record.py --seed N --seconds S [--faults a,b] [--skip a,b] [--rate FILLS_A_SECOND] [--pace N] [--save FILE]
    python3 record.py --seed N --upgrade-from BUILD_OF_RELEASE_0.5.0
    python3 record.py --seed N --witnesses

Run it from the project's root. It exits with 1 if a promise broke, and with 2 if the recorder itself failed. It takes 48 ports from BASE_PORT, or 84 with witnesses.
The seed fixes the requests and the faults, but not their timing. README.md lists the faults and the checks.
"""
import argparse
import csv
import http.client
import io
import itertools
import json
import os
import pickle
import queue
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import check
import mixed
import venue
import workloads
from rig import Cluster, DAY, INF, Json, ROOT, iso, now, scope, shard_of, until


FAULTS = (
    "kill term kill-site cold pause pause-site stutter stall cut cut one-way bridge flap lossy slow reset mute wipe restore backup flip rot amnesia "
    "dark-swap dark-early dark-kill dark-term dark-wipe dark-restore slow-disk full-disk full-shard"
)
WITNESS_FAULTS = "kill-four wipe-witness site-disks dark-lose dark-site-disks lone-replica"
QUICK = "kill term kill-site cold pause pause stutter cut cut one-way bridge flap flap mute wipe restore flip flip amnesia"  # --faults quick
ap = argparse.ArgumentParser()
for name, default in dict(
    shards=2,
    seconds=120,
    seed=1,
    rate=3000,
    faults=FAULTS.replace(" ", ","),
    skip="",
    snapshot=1000000,
    mixers=4,
    pace=1.0,
    save="",
    upgrade_from="",
).items():
    ap.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
ap.add_argument("--keep", action="store_true")
ap.add_argument("--witnesses", action="store_true", help="nine voters for each shard")
ap.add_argument("--tls", action="store_true", help="TLS on every connection")
args = ap.parse_args()
if args.witnesses and args.upgrade_from:
    ap.error("release 0.5.0 has no witnesses")
if args.witnesses and args.faults == ap.get_default("faults"):
    args.faults += "," + WITNESS_FAULTS.replace(" ", ",")
if not args.witnesses and set(WITNESS_FAULTS.split()) & set(args.faults.split(",")):
    ap.error("those faults need --witnesses")
rnd, T0 = random.Random(args.seed), int(now() * 1000)
c: Cluster
H: Json = dict(
    T0=T0,
    shards=args.shards,
    ops={},
    streams={},
    holders={},
    clerks={},
    probes=0,
    **{
        k: []
        for k in "terms reads faults cuts posts bad failed tokens refusals stalls notes actions resent compared dismissed desk walks mixed starts pauses beats logs roles finals recomputed".split()
    },
)
# From when version 6 may be active, and from when every node knows the declared sessions.
H["upgrade"] = dict.fromkeys(("may_be_active", "declared"), INF if args.upgrade_from else 0)
CLOCK_OFFSET = now() - time.monotonic()
GOOD_UNTIL = iso(now() + DAY)
LEDGERS = [f"L{i}" for i in range(8)]
R, threads = (
    SimpleNamespace(
        H=H,
        running=True,
        full_until=0,
        reading=True,
        subscribing=True,
        skip=args.skip.split(","),
        today=iso()[:10],
        seconds=args.seconds,
        pace=args.pace,
    ),
    [],
)


def spawn(job: Callable[..., object], *a: object, join: bool = False) -> threading.Thread:
    def run() -> None:
        try:
            job(*a)
        except Exception as e:
            if not c.closed:
                traceback.print_exc()
                H["failed"].append(f"the recorder's {job.__name__} failed: {e!r}")

    t = threading.Thread(target=run, daemon=True)
    t.start()
    if join:
        threads.append(t)
    return t


waiting: dict[str, queue.Queue[Json | None]]
waiting, ids = {}, itertools.count()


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

            dated: bool

            def send() -> None:
                edit = (
                    c.facts(stated_at=iso(ms / 1000 if dated else None))
                    if kind == "overrides" or row["instrument"] == "RATE"
                    else {}
                )
                life = c.facts(good_until=GOOD_UNTIL) if kind == "overrides" else {}
                op["status"], op["token"], _ = post("/v1/" + kind, [row | edit | life], r)

            dated = c.upgraded
            send()
            if op["status"] == "refused" and not dated and now() > H["upgrade"]["may_be_active"]:
                # Version 6 refuses an edit that states no time. The operator sends it again with one.
                until(lambda: c.upgraded, 200, "the upgrade did not end")
                H["notes"].append(f"an undated row of {kind} was refused, and sent again with stated_at")
                send()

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
        token = tokens[shard_of(account, args.shards)]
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


backups: dict[str, Any]
notes: dict[str, Any]
lost_identities: list[Any]
spoiled: set[Any]
backups, notes, lost_identities, spoiled = {}, {}, [], set()  # spoiled: (node, file)


def leader(shard: int) -> str:
    return c.leader(shard)


def restart(name: str) -> None:
    H["starts"].append((name, now()))
    c.start(name)


def pause(names: list[str], seconds: float) -> None:
    t = now()
    for n in names:
        c.pause(n)
    time.sleep(seconds)
    for n in names:
        c.resume(n)
    H["pauses"] += [(n, t, now()) for n in names]


def patiently(check: Callable[[], object], seconds: float, what: str) -> None:
    """Missing the limit is a violation. The run goes on waiting all the same, so that the other promises are still checked."""
    t = now()
    until(check, 90, what)
    if now() - t > seconds:
        H["bad"].append(f"Wait: {what} for {now() - t:.0f} s, at a load average of {os.getloadavg()[0]:.0f}")


def settle() -> float:
    began = now()
    for name in c.voters:
        while not c.is_ready(name, timeout=1):
            for other, p in list(c.procs.items()):
                if p.poll() is not None:
                    H["bad"].append(f"Nodes: {other} exited by itself: " + c.log(other).strip().splitlines()[-1][:200])
                    restart(other)
            if now() - began > 90:
                raise TimeoutError(f"{name} did not heal: {c.call(name[:2], '/readyz')}")
            time.sleep(0.1)
    if now() - began > 60:
        H["bad"].append(f"Wait: not all ready for {now() - began:.0f} s, at a load average of {os.getloadavg()[0]:.0f}")
    return now() - began


def fault(kind: str) -> str:
    shard, site, hold = rnd.randint(1, args.shards), rnd.choice("aabc"), rnd.choice([0.1, 0.3, 1, 2.5])
    lead = leader(shard)
    node = rnd.choice([lead, lead, f"{rnd.choice('abc')}{shard}"])
    data = c.dir / "data" / node
    at_site = [n for n in c.voters if n[0] == site]
    of_shard = [n for n in c.voters if n[1] == str(shard)]

    def serves(names: list[str], what: str) -> None:
        def saves(name: str) -> bool:
            row = dict(source="pulse", sequence=next(ids), account=PULSE[shard], amount="1")
            return c.call(name, "/v1/cash", [row], timeout=2)[0] == 200

        patiently(lambda: any(map(saves, names)), 60, what)

    def spoil_site(name: str) -> None:  # The node and its witnesses return together, with old or empty disks.
        for n in c.beside(name):
            backup(n)
        time.sleep(1)
        for n in c.beside(name):
            c.kill(n)
        for n in c.beside(name):
            if rnd.random() < 0.6:
                restore(n)
            else:
                shutil.rmtree(c.dir / "data" / n)
            restart(n)

    def backup(name: str) -> None:
        c.pause(name)
        shutil.rmtree(path := c.scratch / f"backup-{name}", ignore_errors=True)
        time.sleep(0.02)
        shutil.copytree(c.dir / "data" / name, path)
        notes[name] = (c.dir / f"{name}.high-water").read_bytes()
        c.resume(name)
        backups[name] = path

    def restore(name: str) -> None:  # Half the time as an image of the whole machine, which passes for current.
        shutil.rmtree(c.dir / "data" / name)
        shutil.copytree(backups[name], c.dir / "data" / name)
        if name in notes and (kind == "false-attest" or rnd.random() < 0.5):
            (c.dir / f"{name}.high-water").write_bytes(notes[name])
            H["notes"].append(f"{name} restored with its old high-water")

    if kind in ("kill", "term"):
        c.kill(node, signal.SIGKILL if kind == "kill" else signal.SIGTERM)
        restart(node)
    elif kind == "kill-site":
        for n in at_site:
            c.kill(n)
        time.sleep(hold)
        for n in at_site:
            restart(n)
    elif kind == "cold":
        for n in of_shard:
            c.kill(n)
        for n in of_shard:
            restart(n)
    elif kind == "kill-four":
        victims = rnd.sample([n for n in of_shard if n != node], 4)
        for n in victims:
            c.kill(n)
        time.sleep(hold)
        serves([node], f"five voters did not serve without {victims}")
        for n in victims:
            restart(n)
    elif kind == "wipe-witness":
        c.kill(node := rnd.choice(of_shard[3:]))
        shutil.rmtree(c.dir / "data" / node)
        restart(node)
    elif kind == "site-disks":
        spoil_site(node)
    elif kind == "lone-replica":  # What one replica saved by itself is then only on the witnesses' disks.
        others = [n for n in of_shard[:3] if n != node]
        for n in others:
            c.kill(n)
        serves([node], f"{node} did not serve with six witnesses")
        time.sleep(hold + 5)
        c.kill(node)
        for n in others:
            restart(n)
        serves(others, f"the witnesses did not hand on what {node} had saved")
        restart(node)
    elif kind == "pause":
        pause([node], hold)
    elif kind == "pause-site":
        pause(at_site, hold + 3)
    elif kind == "stall":
        pause(rnd.sample([f"{s}{shard}" for s in "abc"], 2), rnd.choice([3, 7]))
    elif kind in ("lossy", "slow"):
        c.links(kind, lambda k, s, a, b: site in (a, b))
        time.sleep(hold + 2)
        c.links(kind, lambda *_: False)
    elif kind == "slow-disk":
        c.disk_fault([node], "sync", f"{rnd.choice([200, 1200])} {data}")
        time.sleep(hold + 3)
        serves(of_shard[:3], f"the shard did not serve while the disk of {node} was slow")
        c.disk_fault([node], "sync")
    elif kind in ("full-disk", "full-shard"):  # Within the reserve, or too full for any write of the journal.
        full = [node] if kind == "full-disk" else of_shard[:3]
        R.full_until = INF if kind == "full-shard" else R.full_until
        c.disk_fault(full, "free", str(rnd.choice([150, 50]) << 20))
        time.sleep(hold + 4)
        if kind == "full-disk":
            serves(of_shard[:3], f"the shard did not serve while the disk of {node} was full")
        c.disk_fault(full, "free")
        R.full_until = min(R.full_until, now())
        serves(of_shard[:3], "the shard did not serve once its disks had room")
    elif kind == "reset":
        for _ in range(6):
            c.links("reset", lambda *_: rnd.random() < 0.4)
            time.sleep(rnd.uniform(0.05, 0.5))
    elif kind == "backup":  # By the command, while the node runs.
        shutil.rmtree(path := c.scratch / f"backup-{node}", ignore_errors=True)
        done = c.cli("backup", node, path)
        backups.pop(node, None)
        notes.pop(node, None)
        if (
            done.returncode
            and "is damaged" in done.stderr
            and any(n == node and re.search(re.escape(name) + r"\b", done.stderr) for n, name in spoiled)
        ):
            kind += " (refused, as a file was damaged on purpose)"
        elif done.returncode:
            H["bad"].append(f"Nodes: backup of {node} failed: {done.stderr[-300:]}")
        else:
            backups[node] = path
            time.sleep(hold)
            c.kill(node)
            restore(node)
            restart(node)
    elif kind == "stutter":
        for _ in range(12):
            pause([leader(shard)], rnd.uniform(0.04, 0.16))
            time.sleep(rnd.random() * 0.15)
    elif kind == "cut":
        c.cut(lambda k, s, a, b: site in (a, b))
        t = now()
        probe(site, hold + 2.5)
        H["cuts"].append((site, t, now()))
        c.cut()
    elif kind == "one-way":
        way = rnd.random() < 0.5
        c.cut(lambda k, s, a, b: (a if way else b) == lead[0])
        time.sleep(hold + 1)
        c.cut()
    elif kind == "bridge":
        pair = set(rnd.sample("abc", 2))
        c.cut(lambda k, s, a, b: {a, b} == pair)
        time.sleep(hold + 1)
        c.cut()
    elif kind == "flap":
        for _ in range(15):
            held = {p for p in itertools.permutations("abc", 2) if rnd.random() < 0.4}
            c.cut(lambda k, s, a, b: (a, b) in held)
            time.sleep(rnd.uniform(0.05, 0.35))
        c.cut()
    elif kind == "mute":
        java(
            "a",
            "mute",
            ",".join(s + rnd.choice(["main", "main", "aux"]) for s in rnd.sample("abc", rnd.choice([2, 3]))),
        )
        time.sleep(0.7)
        pause([lead], 0.5)
        time.sleep(0.7)
        java("a", "mute", "-")
    elif kind == "squeeze":  # A node shares one core with a busy loop.
        before = os.sched_getaffinity(c.procs[node].pid)
        one = {min(before)}
        hog = subprocess.Popen([sys.executable, "-c", "while True: pass"])
        c.helpers.append(hog)
        os.sched_setaffinity(hog.pid, one)
        c.confine(node, one)
        time.sleep(3)
        c.confine(node, before)
        hog.kill()
        hog.wait()
    elif kind.startswith("dark-"):  # A second fault while a site is dark.
        second = kind[5:]
        site = rnd.choice("abc")
        left = [f"{s}{shard}" for s in "abc" if s != site]
        rnd.shuffle(left)
        node = left[0]
        if second == "restore":
            backup(node)
        c.cut(lambda k, s, a, b: site in (a, b))
        t = now()
        if second != "lose":
            probe(site, 2)
            serves(left, f"two sites did not serve with {site} dark")
        if second == "swap":  # The third returns before a pair forms, as another is lost: only a failover.
            H["cuts"].append((site, t, now()))
            early = now() - t < 8
            c.cut(lambda k, s, a, b: node[0] in (a, b))
            t = now()
            if early:
                serves([f"{site}{shard}", left[1]], f"{site} could not take the place of {node}")
                H["notes"].append(f"swap served after {now() - t:.1f} s")
            H["cuts"].append((node[0], t, now()))
        elif second == "lose":  # With witnesses, a survivor's loss before the pair forms stops nothing.
            c.kill(node)
            shutil.rmtree(c.dir / "data" / node)
            serves(left[1:], f"{left[1]} did not serve with {site} dark and {node} lost")
            restart(node)
            serves([node], f"{node} was not replaced with {site} dark")
            H["cuts"].append((site, t, now()))
        elif second == "early":  # A crash before the pair forms: the shard may wait, but must lose nothing.
            c.kill(node)
            restart(node)
            time.sleep(5)
            H["cuts"].append((site, t, now()))
        else:
            patiently(lambda: all(c.metric(n, "paired") == 1 for n in left), 40, f"no pair formed with {site} dark")
            H["notes"].append(f"paired after {now() - t:.1f} s")
            for name in left[: 1 + (second == "kill")]:
                if second == "site-disks":
                    spoil_site(name)
                else:
                    c.kill(name, signal.SIGTERM if second == "term" else signal.SIGKILL)
                    if second == "wipe":
                        shutil.rmtree(c.dir / "data" / name)
                    if second == "restore":
                        restore(name)
                    restart(name)
                patiently(
                    lambda: c.call(name, "/readyz", timeout=1)[0] == 200,
                    60,
                    f"{name} did not return ({second}) with {site} dark",
                )
                serves([name], f"{name} did not serve")
            H["cuts"].append((site, t, now()))
        c.cut()
        kind += f" ({site} dark)"
    elif kind == "wipe":
        c.kill(node)
        shutil.rmtree(data)
        restart(node)
    elif kind == "restore":
        if node not in backups:
            backup(node)
            time.sleep(1)
        c.kill(node)
        restore(node)
        restart(node)
    elif kind == "flip":
        c.kill(node)
        file = rnd.choice([f for f in data.iterdir() if re.fullmatch(r"(journal|snapshot)-[^.]*|identity", f.name)])
        file = rnd.choice(
            [file, max(data.glob("journal-*[0-9]")), max(data.glob("snapshot-*"), key=os.path.getmtime, default=file)]
        )
        raw = bytearray(file.read_bytes())
        used = max(1, len(raw.rstrip(b"\0")))
        if raw and rnd.random() < 0.75:
            raw[rnd.randrange(used)] ^= 1 << rnd.randrange(8)
        else:
            del raw[rnd.randrange(used) :]
        file.write_bytes(raw)
        spoiled.add((node, file.name))
        kind += " " + file.name
        lost_identities.extend([node] * (file.name == "identity"))
        restart(node)
    elif kind == "rot":  # The leader's snapshots go bad unseen, and a follower then needs one.
        for file in sorted((c.dir / "data" / lead).glob("snapshot-*"), key=os.path.getmtime)[-1:]:
            with file.open("r+b") as f:
                f.seek(file.stat().st_size // 2)
                byte = f.read(1)
                f.seek(-1, 1)
                f.write(bytes([byte[0] ^ 4]))
            spoiled.add((lead, file.name))
        node = f"c{shard}" if lead[0] != "c" else f"b{shard}"
        c.kill(node)
        shutil.rmtree(c.dir / "data" / node)
        restart(node)
    elif kind in (
        "amnesia",
        "false-attest",
    ):  # (The second breaks an assumption, to show that the checker sees losses.)
        # What a and b saved without c is only on a's disk, and b and c can reach only each other.
        for n in (at_b := c.beside(b := f"b{shard}")):
            backup(n)
        c.cut(lambda k, s, x, y: s == shard and "c" in (x, y))
        time.sleep(1.5)
        for n in at_b:
            c.kill(n)
        for n in at_b:
            restore(n)
        c.cut(lambda k, s, x, y: s == shard and "a" in (x, y))
        for n in at_b:
            restart(n)
        time.sleep(6)
        if kind == "false-attest":
            config = c.scratch / "direct"
            config.mkdir(exist_ok=True)
            shutil.copy(c.dir / "admin.token", config)
            (config / "cluster.toml").write_text((c.dir / "cluster.toml").read_text().split("[[routes]]")[0])
            print(c.cli("attest", b, "--reason", "a lie", "--cluster", config).stdout)
            time.sleep(3)
        c.cut()
    elif kind.startswith("restart-"):
        kind, node = kind.split("-")
        for name in (name for name in c.names if name[0] == node):
            c.kill(name, signal.SIGTERM)
            restart(name)
    elif kind.startswith(("upgrade-", "downgrade-")):
        kind, node = kind.split("-")
        c.kill(node, rnd.choice([signal.SIGTERM, signal.SIGTERM, signal.SIGKILL]))
        c.builds[node] = c.first_build if kind == "downgrade" else ROOT
        if any(all(c.builds[f"{s}{n}"] == ROOT for s in "abc") for n in range(1, args.shards + 1)):
            H["upgrade"]["may_be_active"] = min(H["upgrade"]["may_be_active"], now())
        restart(node)
        time.sleep(3)
    elif kind == "declare":
        declare()
        node = "-"
    elif kind == "declared":
        H["upgrade"]["declared"] = now()
        node = "-"
    elif kind == "none":
        time.sleep(5)
    else:
        raise ValueError(f"there is no fault {kind}")
    return f"{kind} {node if not kind.endswith(('site', 'cut')) else site}"


SOURCES = dict(BOTH="both", SOLO="solo", ROAM="roam", DAILY="daily", GONE="shared", TWIN="shared")


def add_fix(c: Cluster) -> None:
    declared = ["--resends", "true", "--hours", "none"] * c.upgraded
    second_copy = ["both", "--sender", "BOTH", "--target", venue.SECOND_TARGET] + ["--copy", "backup"] * c.upgraded
    for words in [[source, "--sender", sender] for sender, source in SOURCES.items()] + [second_copy]:
        done = c.cli("fix-session", *words, *declared)
        assert done.returncode == 0, done


def upgrade_steps() -> list[str]:
    """Every node in turn, one of them back and forth, and then the restarts that declare the FIX sessions."""
    first, *others = rnd.sample(c.names, len(c.names))
    return [
        "none",
        f"upgrade-{first}",
        f"downgrade-{first}",
        *(f"upgrade-{n}" for n in [*others, first]),
        "declare",
        *(f"restart-{site}" for site in "abc"),
        "declared",
        "none",
    ]


def declare() -> None:
    """What the operator does once version 6 is active: states the facts that the old release had no fields for."""
    until(lambda: all(c.metric(n, "rules_version") == 6 for n in c.names), 60, "version 6 did not become active")
    c.upgraded = True
    toml = c.dir / "cluster.toml"
    text = toml.read_text().replace("[[fix_sessions]]\n", '[[fix_sessions]]\nresends = true\nhours = "none"\n')
    toml.write_text(re.sub(rf"(target_comp_id = .{venue.SECOND_TARGET}.\n)", r'\1copy = "backup"\n', text))
    workloads.add_pay_dates(R, random.Random(rnd.random()))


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


def recompute(most: int) -> None:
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
    complete = c.facts(complete=True)
    c.post(
        "instruments",
        [
            dict(instrument=i, kind="stock", price=p) | ({"max_move": "0.5"} if i == "WAVE" else {})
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
                **c.facts(good_until=GOOD_UNTIL),
            )
            for i in workloads.STOCKS + ["P"]
        ],
    )
    c.post(
        "marks",
        [dict(instrument=i, price="64", time=iso(), **c.facts(good_until=GOOD_UNTIL)) for i in workloads.STOCKS],
    )
    c.post(
        "accounts",
        [
            dict(account=a)
            for a in LEDGERS
            + CLOCKS
            + FIXED
            + HOLDERS
            + CLERKS
            + list(PULSE.values())
            + [f"SINK{i}" for i in range(200)]
        ]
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


def cpu_ticks() -> tuple[int, int]:
    """The idle and total time of this process's cores. With little idle time, a wait says more about the machine than the product."""
    mine = {f"cpu{n}" for n in os.sched_getaffinity(0)}
    rows = [
        [int(x) for x in words[1:9]]
        for words in map(str.split, Path("/proc/stat").read_text().splitlines())
        if words[0] in mine
    ]
    return sum(row[3] + row[4] for row in rows), sum(sum(row) for row in rows)


def start_clients() -> None:
    def new() -> random.Random:
        return random.Random(rnd.random())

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


def run() -> None:
    kinds, end, deck = args.faults.replace("quick", QUICK.replace(" ", ",")).split(","), now() + args.seconds, []
    time.sleep(4)
    if args.upgrade_from:
        kinds, deck = [], upgrade_steps()[::-1]
    while deck if args.upgrade_from else now() < end:
        deck = deck or rnd.sample(kinds, len(kinds))
        t = now()
        H["faults"].append([t, kind := deck.pop(), 0])
        H["faults"][-1][1:] = fault(kind), settle()
        time.sleep(rnd.choice([0.3, 0.5, 3]))
        print(
            f"[{t - T0 / 1000:.0f} s: {H['faults'][-1][1]}, load {os.getloadavg()[0]:.0f}]", file=sys.stderr, flush=True
        )
    R.running, c.trading_ended = False, True
    if left := set(kinds) - {f[1].split()[0] for f in H["faults"]}:
        H["notes"].append("no time for " + ", ".join(sorted(left)))
    H["flood"] = java("a", "stop")
    deadline = now() + 90
    for thread in threads:
        thread.join(max(0, min(40, deadline - now())))
        if thread.is_alive():
            raise TimeoutError("a writer never finished")
    time.sleep(1)
    final_export("at the end")
    time.sleep(5)
    final_export("live")
    time.sleep(1)
    R.reading = False
    for n in c.voters:
        c.kill(n)
    for n in c.voters:
        restart(n)
    settle()
    final_export("at a cold start")
    time.sleep(5)
    final_export("after a cold start")
    post("/v1/dismissals", [dict(gap="GONE", operator="ops", reason="the venue's file agrees")], rnd)
    time.sleep(1)
    final_export("after the dismissal")
    time.sleep(3)
    R.subscribing = False
    for helper in c.helpers:
        helper.kill()
    for n in c.voters:
        c.kill(n)
    recompute(4)


sys.excepthook = lambda *e: (traceback.print_exception(*e), os._exit(2))
with Cluster(
    args.shards,
    wan=True,
    opts=f"-Dshortfall.snapshotEveryBytes={args.snapshot}",
    keep=args.keep,
    before_start=add_fix,
    first_build=Path(args.upgrade_from or ROOT).resolve(),
    witnesses=args.witnesses,
    tls=args.tls,
) as c:

    def each_shard(*stems: str) -> list[str]:
        return [c.account_in(s, stem) for s in range(1, args.shards + 1) for stem in stems]

    CLOCKS, WAVES, HOLDERS, CLERKS = (
        each_shard("CLK-", "CLK2-"),
        [f"W{i}" for i in range(12)],
        each_shard("HA", "HB"),
        each_shard("TA", "TB"),
    )
    PULSE = dict(enumerate(each_shard("PULSE"), 1))
    VENUES = {sender: venue.Venue(sender, each_shard(f"FIX{sender}-"), source) for sender, source in SOURCES.items()}
    FIXED = [a for v in VENUES.values() for a in v.accounts]
    OTHERS = HOLDERS + CLERKS + mixed.ACCOUNTS * ("mixed" not in R.skip)
    R.__dict__.update(c=c, post=post, spawn=spawn, java=java, waves=WAVES, fix_secret=c.issue("venues", "fills"))
    c.trading_ended = False
    set_up()
    ticks = cpu_ticks()
    bridge = c.helper("Bridge", c.dir, T0)
    spawn(listen)
    start_clients()
    try:
        run()
    except TimeoutError as e:
        H["bad"].append(f"Wait: {e}; " + " | ".join(f"{n}: {c.call(n, '/readyz', timeout=1)}" for n in c.names))
    R.running = R.reading = R.subscribing = False
    c.closed = True
    time.sleep(1)
    H.update(
        venues={sender: v.record() for sender, v in VENUES.items()},
        lost_identities=lost_identities,
        logs=[
            (n, line)
            for n in c.voters
            for line in c.log(n).splitlines()
            if re.search(r"^\S*(Exception|Error)\b|state differs|Invariant|\bERROR\b", line)
        ],
    )
    if abs(step := now() - time.monotonic() - CLOCK_OFFSET) > 0.1:
        H["notes"].append(f"THIS MACHINE'S CLOCK WAS STEPPED by {step:.1f} s during the run")
    idle, total = (b - a for a, b in zip(ticks, cpu_ticks()))
    H["notes"].append(f"the run's {len(os.sched_getaffinity(0))} cores were idle {100 * idle / total:.0f}% of the time")
    if args.save:
        Path(args.save + ".logs").write_text(
            "".join(f"{n} {line}\n" for n in c.voters for line in c.log(n).splitlines())
        )
    record = pickle.dumps(H)
    if args.save:
        Path(args.save).write_bytes(record)
    if args.keep:
        print("kept in", c.scratch)
sys.exit(check.report(pickle.loads(record)))
