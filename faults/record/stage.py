"""What every part of a run shares: its options, its cluster `c`, its record `H`, and the state `R` that is not recorded."""
import argparse
import itertools
import os
import random
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace

from rig import Cluster, INF, Json, ROOT, iso, now, shard_of, until


ap = argparse.ArgumentParser()
ap.add_argument("--load", choices=["ledgers", "margins", "feeds", "flood"], default="ledgers")
for name, default in dict(
    shards=2,
    seconds=120,
    seed=1,
    rate=3000,
    faults="usual",
    skip="",
    snapshot=1000000,
    mixers=4,
    pace=1.0,
    recover=0,
    save="",
    upgrade_from="",
).items():
    ap.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
ap.add_argument("--keep", action="store_true")
ap.add_argument("--witnesses", action="store_true", help="nine voters for each shard")
ap.add_argument("--tls", action="store_true", help="TLS on every connection")
ap.add_argument("--reshard", action="store_true", help="one shard becomes two")
args = ap.parse_args()
if args.reshard and (args.load == "ledgers" or args.shards != 2):
    ap.error("--reshard needs two shards, and a load with no Java client")
if args.recover and args.load != "feeds":
    ap.error("--recover needs --load feeds, whose clients can send their inputs again")
if args.upgrade_from and (args.reshard or args.recover):
    ap.error("an upgrade is a run by itself")

rnd, ids = random.Random(args.seed), itertools.count()
H: Json = dict(load=args.load, seed=args.seed, T0=int(now() * 1000), shards=args.shards)
H |= {
    k: [] for k in "reads faults cuts bad failed notes starts pauses failing lost_identities finals recomputed".split()
}
H["version_8_from"] = INF if args.upgrade_from else 0  # Every shard has certainly followed it since then.
c = Cluster(
    args.shards - args.reshard,
    wan=True,
    opts=f"-Dshortfall.snapshotEveryBytes={args.snapshot}",
    keep=args.keep,
    first_build=Path(args.upgrade_from or ROOT).resolve(),
    witnesses=args.witnesses,
    tls=args.tls,
    grows=args.reshard,
    is_b1_replaceable="zombie" in args.faults,
)
# An account in each shard, whose cash shows that the shard serves.
PULSE = {shard_of(f"PULSE{i}", args.shards): f"PULSE{i}" for i in range(99, -1, -1)}
threads: list[threading.Thread] = []


def new() -> random.Random:
    return random.Random(rnd.random())


def spawn(job: Callable[..., object], *a: object, join: bool = False) -> threading.Thread:
    def run() -> None:
        try:
            job(*a)
        except Exception as e:
            if not c.closed:
                traceback.print_exc()
                H["failed"].append(f"the recorder's {job.__name__} failed: {e!r}")

    t = threading.Thread(target=run, daemon=True, name=job.__name__)
    t.start()
    if join:
        threads.append(t)
    return t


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


R = SimpleNamespace(
    H=H,
    c=c,
    spawn=spawn,
    running=True,
    full_until=0,
    stepped_until={},
    reading=True,
    subscribing=True,
    skip=args.skip.split(","),
    today=iso()[:10],
    seconds=args.seconds,
    pace=args.pace,
    probe=lambda site, seconds: time.sleep(seconds),
)
