"""Power cuts that drop what was never synced, failed writes and syncs, and overlapping faults. shim.c keeps the log that this undoes.

A write is durable once a sync of its file that began after it has returned. A name is durable once its folder has been synced.
After a failed sync the pages stay readable but never reach the disk unless they are written again, as in Linux.
"""
import errno
import itertools
import os
import random
import re
import shutil
import signal
import struct
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Any

from rig import now, seconds_of
from stage import H, c, new, restart, spawn


KINDS = "power-node power-two power-all power-point kill-then-power fail-write fail-two fail-then-power storm lying-disks".split()
orders = itertools.count(1)


def forget(name: str) -> None:
    """For a dead node whose folder the recorder has changed: all that is there counts as synced."""
    folder = c.scratch / f"disk-{name}"
    (folder / "undo").unlink(missing_ok=True)
    shutil.rmtree(folder / "trash", ignore_errors=True)
    (folder / "trash").mkdir(parents=True)


def pages(write: list[Any]) -> set[int]:
    return set(range(write[1] // 4096, (write[1] + write[2] + 4095) // 4096))


def wipe(name: str) -> None:
    shutil.rmtree(c.data(name))
    forget(name)


def unsynced(raw: bytes, lie: float) -> tuple[dict[int, list[Any]], list[Any]]:
    writes: dict[int, list[Any]] = defaultdict(list)
    names: list[Any] = []
    begun, at, i = {}, 0, 0
    honest_until = len(raw) * (1 - lie)
    while at + 48 <= len(raw):
        kind, ino, a, b, size, n = struct.unpack_from("6q", raw, at)
        if at + 48 + n > len(raw):
            break
        start, at, i, kind = at + 48, at + 48 + n, i + 1, chr(kind)
        if kind == "W":
            writes[ino].append([i, a, b, size, start, n, None])  # The last: the pages that a failed sync dropped.
        elif kind == "B":
            begun[a] = (i, raw[start:at].decode().rstrip("/"))
        elif kind in "SF":
            since, folder = begun.pop(a)
            if at > honest_until:
                continue
            if folder:
                if kind == "S":
                    names = [
                        x for x in names if x[0] > since or folder not in (os.path.dirname(x[2]), os.path.dirname(x[3]))
                    ]
                continue
            covered = [w for w in writes[ino] if w[0] < since and w[6] is None]
            if kind == "F":
                for w in covered:
                    w[6] = pages(w)
                continue
            lost = [w for w in writes[ino] if w[6]]
            for w in lost:
                w[6] -= set().union(*map(pages, covered))
            writes[ino] = [w for w in writes[ino] if w[6] or (w[6] is None and w[0] > since)]
        else:
            names.append((i, kind, *raw[start:at].decode().split("\n")))
    return writes, names


def drop_unsynced(name: str, r: random.Random, lie: float = 0.0) -> str:
    """The node must be dead. Returns a note of what was dropped."""
    folder, home = c.scratch / f"disk-{name}", c.home(name)
    raw = (folder / "undo").read_bytes() if (folder / "undo").exists() else b""
    writes, names = unsynced(raw, lie)
    style = "all" if lie else r.choice(["all", "all", "pages", "sectors", "sectors"])
    by_folder = defaultdict(list)
    for x in names:
        by_folder[os.path.dirname(x[2])].append(x)
    undone = [x for ops in by_folder.values() for x in ops[0 if style == "all" else r.randint(0, len(ops)) :]]
    for _, kind, path, to, kept in sorted(undone, reverse=True):
        if kind == "C" and os.path.isdir(path):
            shutil.rmtree(path)
        elif kind == "C" and os.path.lexists(path):
            os.unlink(path)
        elif kind == "R" and os.path.exists(to) and not os.path.exists(path):
            os.rename(to, path)
            if kept:
                os.link(kept, to)
        elif kind == "U" and not os.path.exists(path) and os.path.isdir(os.path.dirname(path)):
            os.link(kept, path)
    files = {p.stat().st_ino: p for p in [*(home / "data" / name).rglob("*"), *home.glob(f"{name}.*")] if p.is_file()}
    touched = []
    for ino, pending in writes.items():
        if not pending or ino not in files:
            continue
        unit = 512 if style == "sectors" else 4096
        fate: dict[int, bool] = {}
        if "high-water" in files[ino].name:  # The same pages over and over: any of their versions may be on the disk.
            pending = pending[0 if style == "all" else r.randrange(len(pending)) :][:1]
        else:
            touched.append(re.sub(r"\d+", "", files[ino].name)[:12])
        with files[ino].open("r+b") as f:
            size = os.fstat(f.fileno()).st_size
            for _, at, n, _, start, kept, lost in reversed(pending):
                old = raw[start : start + kept].ljust(n, b"\0")
                for u in range(at // unit, (at + n + unit - 1) // unit):
                    if (u * unit // 4096 in lost) if lost else fate.setdefault(u, style == "all" or r.random() < 0.4):
                        lo, hi = max(at, u * unit), min(at + n, (u + 1) * unit, size)
                        if hi > lo:
                            os.pwrite(f.fileno(), old[lo - at : hi - at], lo)
            if (fresh := [w for w in pending if not w[6]]) and (style == "all" or r.random() < 0.5):
                f.truncate(min(size, fresh[0][3]))
    forget(name)
    return f"{name}:{style}:{'+'.join(sorted(set(touched)))}:{len(undone)}"


def power_cut(names: list[str], r: random.Random, lie: float = 0.0) -> str:
    for n in names:
        if n in c.procs:
            c.procs[n].kill()
    for n in names:
        if n in c.procs:
            c.kill(n)
    return "power cut " + " ".join(drop_unsynced(n, r, lie) for n in names)


def arm(name: str, err: int, op: str, skip: int, count: int, text: str) -> None:
    (c.scratch / f"disk-{name}/fired").unlink(missing_ok=True)
    c.disk_fault([name], "fail", f"{next(orders)} {err} {op} {skip} {count} {text}")


def fired(name: str) -> str:
    path = c.scratch / f"disk-{name}/fired"
    return path.read_text().split("\n")[0].replace(str(c.dir), "") if path.exists() else ""


def wait(check: Callable[[], object], seconds: float) -> object:
    end = now() + seconds
    while not check() and now() < end:
        time.sleep(0.002)
    return check()


def is_expected(node: str, line: str) -> bool:
    """What a node logs while its writes are made to fail."""
    stamp = re.match(r"\d{4}-\S+Z", line)
    spans = [(a, b) for n, a, b in H["failing"] if n == node]
    return (
        any(a - 0.1 < seconds_of(stamp[0]) < b + 0.1 for a, b in spans)
        if stamp
        else bool(spans and re.search("Input/output error|No space left", line))
    )


POINTS = [
    ("sync", "journal-"),
    ("sync", "journal-"),
    ("write", "journal-"),
    ("sync", "snapshot-"),
    ("write", "snapshot-"),
    ("rename", "snapshot-"),
    ("dirsync", "/data/"),
    ("any", "fill-index"),
    ("any", ".tmp"),
    ("write", "high-water"),
    ("create", "/data/"),
    ("any", "/fix/"),
]


def fail_writes(names: list[str], r: random.Random) -> str:
    """Fails one kind of call, once or for a while. A node may stop; it is dead when this returns."""
    op, text = r.choice(POINTS)
    err, count, began = r.choice([errno.EIO, errno.ENOSPC]), r.choice([1, 1, 10**6]), now()
    for n in names:
        arm(n, err, op, r.randint(0, 2), count, text)
    wait(lambda: all(fired(n) for n in names), 6)
    wait(lambda: all(c.procs[n].poll() is not None for n in names), 4)
    seen = []
    for n in names:
        stopped = c.procs[n].poll() is not None
        seen.append(f"{n} [{fired(n) or 'not reached'}] {'stopped' if stopped else 'ran on'}")
        if "journal-" in fired(n) and not wait(lambda: c.procs[n].poll() is not None, 15):
            H["bad"].append(f"Nodes: {n} ran on after a failed {fired(n)}")
        c.kill(n)
        c.disk_fault([n], "fail")
        H["failing"].append((n, began, now()))
    return f"{errno.errorcode[err]} x{count} {op} {text}: " + ", ".join(seen)


def storm(r: random.Random, seconds: float = 12) -> str:
    """Three independent series of faults at once. None damages a disk, and all are mended at the end."""
    busy: set[str] = set()
    lock, end, done = threading.Lock(), now() + seconds, []

    def nodes(r: random.Random) -> None:
        while now() < end:
            time.sleep(r.random() * 1.5)
            shard, site = str(r.randint(1, c.shards)), r.choice("abc")
            lead = c.leader(int(shard))
            names = r.choice(
                [[lead], [lead], [r.choice(c.voters)], c.beside(site + shard), [n for n in c.voters if n[0] == site]]
            )
            with lock:
                names = [n for n in names if n not in busy]
                busy.update(names)
            what, t = r.choice(["kill", "term", "power", "power", "pause", "pause", "slow"]), now()
            if what == "pause":
                for n in names:
                    c.pause(n)
                time.sleep(r.choice([0.1, 0.3, 1, 3]))
                for n in names:
                    c.resume(n)
                H["pauses"] += [(n, t, now()) for n in names]
            elif what == "slow":
                c.disk_fault(names, "sync", f"{r.choice([50, 300, 1200])} /data/")
                time.sleep(r.choice([1, 3]))
                c.disk_fault(names, "sync")
            else:
                if what == "power":
                    power_cut(names, r)
                else:
                    for n in names:
                        c.kill(n, signal.SIGTERM if what == "term" else signal.SIGKILL)
                time.sleep(r.choice([0, 0, 1]))
                for n in names:
                    restart(n)
                time.sleep(r.choice([0.5, 2, 4]))
            done.append(f"{what}:{'+'.join(names)}@{t - H['T0'] / 1000:.1f}")
            with lock:
                busy.difference_update(names)

    def links(r: random.Random) -> None:
        while now() < end:
            site, pair = r.choice("abc"), set(r.sample("abc", 2))
            held = {p for p in itertools.permutations("abc", 2) if r.random() < 0.3}
            cuts: list[tuple[str, Callable[..., object]]] = [
                ("whole", lambda *_: False),
                (f"cut:{site}", lambda k, s, a, b: site in (a, b)),
                (f"bridge:{''.join(pair)}", lambda k, s, a, b: {a, b} == pair),
                (f"held:{','.join(map(''.join, held))}", lambda k, s, a, b: (a, b) in held),
                (f"clients-cut:{site}", lambda k, s, a, b: k == "client" and site in (a, b)),
            ]
            what, test = r.choice(cuts)
            c.cut(test)
            done.append(f"{what}@{now() - H['T0'] / 1000:.1f}")
            if r.random() < 0.2:
                c.links("reset", lambda *_: r.random() < 0.3)
            time.sleep(r.choice([0.3, 1, 2, 4]))
        c.cut()

    for thread in [spawn(job, new()) for job in (nodes, nodes, links)]:
        thread.join()
    return " ".join(done)


def fault(kind: str, r: random.Random, shard: int, node: str) -> str:
    of_shard = [n for n in c.voters if n[1] == str(shard)]
    two = [n for n in of_shard if n[0] in "ab"] if r.random() < 0.7 else [n for n in of_shard if n[0] in "ac"]
    if kind == "storm":
        return "storm " + storm(r)
    if kind in (
        "power-node",
        "power-two",
        "power-all",
        "lying-disks",
    ):  # (The last breaks an assumption, to show that the checks see losses.)
        names = {"power-node": [node], "power-two": two}.get(kind) or r.choice([of_shard, c.voters])
        if r.random() < 0.7:  # Slow syncs widen the stretch that is written but not durable.
            for n in names:
                c.disk_fault([n], "sync", f"{r.choice([5, 30, 150, 400])} /data/")
            time.sleep(r.uniform(0.5, 1.5))
        what = power_cut(names, r, 0.1 * (kind == "lying-disks"))
        c.disk_fault(names, "sync")
    elif kind == "power-point":  # The power goes at a chosen call of one node, and then again while it starts.
        op, text = r.choice(POINTS)
        arm(node, 0, op, r.randint(0, 3), 1, text)
        wait(lambda: fired(node), 6)
        what = f"[{fired(node)}] " + power_cut(names := r.choice([[node], of_shard]), r)
        for n in names:
            arm(n, 0, "any", r.randint(0, 25), 1, "/")
            restart(n)
        wait(lambda: all(fired(n) for n in names), 8)
        what += f" again at {[fired(n) for n in names]} " + power_cut(names, r)
        c.disk_fault(names, "fail")
    elif kind == "kill-then-power":  # A killed process leaves unsynced writes that the next one reads.
        c.disk_fault(names := of_shard, "sync", "300 /data/")
        time.sleep(1)
        for n in names:
            c.procs[n].kill()
        for n in names:
            c.kill(n)
        c.disk_fault(names, "sync")
        for n in names:
            restart(n)
        wait(lambda: c.is_ready(node, 1), 30)
        what = power_cut(names, r)
    elif kind in ("fail-write", "fail-two"):
        what = fail_writes(names := [node] if kind == "fail-write" else r.choice([two, of_shard]), r)
    else:
        what = fail_writes(names := two, r)
        for n in names:
            restart(n)
        wait(lambda: c.is_ready(node, 1), 30)
        time.sleep(r.choice([0, 2]))
        what += "; " + power_cut(names := of_shard, r)
    for n in names:
        restart(n)
    return f"{kind} {what}"
