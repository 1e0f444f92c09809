"""The load `flood`: long calls of fills and executions at `--rate`, with repeats, conflicts and busts of any age. check_flood.py judges it.

K is marked at 2 and bought at 1, and each account has one writer. So an account's equity is the shares that its writer has had saved.
"""
import itertools
import random
import time
from collections import Counter

from rig import Cluster, Json, iso, now, until
from stage import H, R, args, c, new, spawn


WRITERS, ROWS = 4, 2000
H.update(calls=[], shares=Counter(), clashed=set())


def accounts(writer: int) -> list[str]:
    return [f"CLASH{writer}", *(f"F{writer}-{i}" for i in range(19))]


def batch(writer: int, n: int, at: str) -> tuple[str, list[Json]]:
    """It is made again for a repeat, so that the record need not keep it."""
    names, source = accounts(writer), f"flood{writer}"

    def identity(i: int) -> Json:
        return dict(sequence=i) if n % 3 else dict(exec_id=f"E{writer}x{i}", trade_date=at[:10], side="buy")

    rows = [
        dict(source=source, account=names[i % len(names)], instrument="K", quantity=1 + i % 7, price="1", time=at)
        | identity(i)
        for i in range(n * ROWS, (n + 1) * ROWS)
    ]
    return "fills" if n % 3 else "executions", rows


def bust(row: Json, n: int) -> tuple[str, list[Json]]:
    if "exec_id" in row:
        key = {k: row[k] for k in ("source", "trade_date", "account", "side")}
        return "execution-busts", [key | dict(exec_id=f"B{n}", ref_exec_id=row["exec_id"])]
    figures = {k: row[k] for k in ("account", "instrument", "quantity", "price")}
    fill = dict(fill_source=row["source"], fill_sequence=row["sequence"], fill_time=row["time"])
    return "busts", [figures | fill | dict(source=row["source"] + "-busts", sequence=n)]


def send(what: str, kind: str, rows: list[Json], r: random.Random) -> str:
    t, tries = now(), itertools.count()

    def call() -> object:
        next(tries)
        status, reply = c.call(r.choice(c.names), "/v1/" + kind, rows, r.choice([0.1, 2, 8, 8]))
        return status not in (0, 503) and reply

    reply = until(call, 200, kind)
    got = Counter(
        x["status"] + (f": {x['reason']}" if "reason" in x and x["status"] != "conflict" else "")
        for x in reply["results"]
    )
    H["calls"].append(dict(what=what, first=rows[0], rows=len(rows), got=got, tries=next(tries), t0=t, t1=now()))
    return str(reply["token"])


def read(account: str, token: str, r: random.Random) -> None:
    path = f"/v1/accounts/{account}" + r.choice(["", f"?after={token}"])
    status, a = c.call(node := r.choice(c.names), path, timeout=0.5)
    if status == 200:
        H["reads"].append(dict(a, node=node, shares=H["shares"][account], clashed=account in H["clashed"]))
    elif status not in (0, 503):
        H["bad"].append(f"Outcomes: read of {account} at {node}: {status} {a}")


def write(writer: int, r: random.Random) -> None:
    times, busted = [], set()
    for n in itertools.takewhile(lambda _: R.running, itertools.count()):
        times.append(iso(began := now()))
        kind, rows = batch(writer, n, times[n])
        token = send("new", kind, rows, r)
        for row in rows:
            H["shares"][row["account"]] += row["quantity"]
        read(r.choice(accounts(writer)), token, r)
        old, x = r.choice([r.randint(0, n), max(0, n - r.randrange(20))]), r.random()
        kind, rows = batch(writer, old, times[old]) if x < 0.5 else (kind, rows)
        if x < 0.2:
            send("repeat", kind, rows, r)
        elif x < 0.3:
            send("conflict", kind, [dict(rows[0], quantity=99)], r)
            H["clashed"].add(rows[0]["account"])
        elif x < 0.5 and (old, i := r.randrange(1, ROWS)) not in busted:
            busted.add((old, i))
            token = send("new", *bust(rows[i], n), r)
            H["shares"][rows[i]["account"]] -= rows[i]["quantity"]
            read(rows[i]["account"], token, r)
        time.sleep(max(0, began + WRITERS * ROWS / args.rate - now()))


def final(label: str) -> None:
    for site in "abc":
        H["finals"].append(dict(label=f"{label} {site}", accounts=c.get("/v1/export", site + "1")["accounts"]))


def configure(c: Cluster) -> None:
    """This load has no FIX sessions."""


def start() -> None:
    c.post(
        "instruments",
        [dict(instrument="K", kind="stock", price="2", max_move="0.5", feed="manual", good_until=iso(now() + 9000))],
    )
    c.post("accounts", [dict(account=a) for writer in range(WRITERS) for a in accounts(writer)])
    for writer in range(WRITERS):
        spawn(write, writer, new(), join=True)


def stop() -> None:
    """Each writer stops by itself."""


def before_power_cut() -> None:
    final("live")


def after_power_cut() -> None:
    final("after a power cut")


def recompute() -> None:
    """Every figure is known without it."""


def close() -> None:
    """Nothing is left to record."""
