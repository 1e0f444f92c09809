"""Records the clients of a three-site cluster under faults, and then checks the record (check.py).

    python3 record.py --seed N --seconds S [--load ledgers|margins|feeds|flood] [--faults a,b] [--save FILE]

Run it from the project's root. It exits with 1 if a promise broke, with 2 if the recorder itself failed, and with 3 if too few ages were checked.
It takes up to 96 ports from BASE_PORT.
The seed fixes the requests and the faults, but not their timing. README.md lists the options, the faults and the checks.
"""
import importlib
import os
import pickle
import re
import sys
import time
import traceback
from collections.abc import Iterable
from pathlib import Path

import check
import disks
import faults
import procedures
from rig import now
from stage import H, PULSE, R, args, c, restart, rnd, settle, threads


CLOCK_OFFSET = now() - time.monotonic()
load = importlib.import_module("load_" + args.load)


def cpu_ticks() -> tuple[int, int]:
    """The idle and total time of this process's cores. With little idle time, a wait says more about the machine than the product."""
    mine = {f"cpu{n}" for n in os.sched_getaffinity(0)}
    rows = [
        [int(x) for x in words[1:9]]
        for words in map(str.split, Path("/proc/stat").read_text().splitlines())
        if words[0] in mine
    ]
    return sum(row[3] + row[4] for row in rows), sum(sum(row) for row in rows)


def deal(kinds: list[str]) -> Iterable[str]:
    began = now()
    due = ["recover"] * bool(args.recover) + ["reshard"] * args.reshard
    deck: list[str] = []
    while now() < began + args.seconds or due:
        deck = deck or rnd.sample(kinds, len(kinds))
        yield due.pop() if due and now() > began + args.seconds / 4 else deck.pop()
    if left := set(kinds) - {f[1].split()[0] for f in H["faults"]}:
        H["notes"].append("no time for " + ", ".join(sorted(left)))


def run(kinds: list[str]) -> None:
    time.sleep(4)
    for kind in procedures.upgrade_steps() if args.upgrade_from else deal(kinds):
        H["faults"].append([t := now(), kind, 0])
        H["faults"][-1][1:] = faults.fault(kind), settle()
        time.sleep(rnd.choice([0.3, 0.5, 3]))
        print(
            f"[{t - H['T0'] / 1000:.0f} s: {H['faults'][-1][1]}, load {os.getloadavg()[0]:.0f}]",
            file=sys.stderr,
            flush=True,
        )
    R.running = False
    load.stop()
    deadline = now() + 90
    for thread in threads:
        thread.join(max(0, min(40, deadline - now())))
        if thread.is_alive():
            raise TimeoutError(f"a writer never finished: {thread.name}")
    load.before_power_cut()
    R.reading = False
    H["notes"].append("at the end, " + disks.power_cut(c.voters, rnd))
    for n in c.voters:
        restart(n)
    settle()
    load.after_power_cut()
    R.subscribing, c.closed = False, True
    for helper in c.helpers:
        helper.kill()
    for n in c.voters:
        c.kill(n)
    load.recompute()


sys.excepthook = lambda *e: (traceback.print_exception(*e), os._exit(2))
kinds, c.before_start = faults.chosen(), load.configure
with c:
    c.post("accounts", [dict(account=a) for a in PULSE.values()])
    load.start()
    ticks = cpu_ticks()
    try:
        run(kinds)
    except TimeoutError as e:
        H["bad"].append(f"Wait: {e}; " + " | ".join(f"{n}: {c.call(n, '/readyz', timeout=1)}" for n in c.names))
        c.dump_threads()
    finally:
        R.running = R.reading = R.subscribing = False
        c.closed = True
        time.sleep(1)
        load.close()
    H["logs"] = [
        (n, line)
        for n in c.voters
        for line in c.log(n).splitlines()
        if re.search(r"^\S*(Exception|Error)\b|state differs|Invariant|\bERROR\b", line)
        and not disks.is_expected(n, line)
    ]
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
