"""The faults. Each is mended before it returns, and says what it did. README.md lists them."""
import itertools
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import disks
import procedures
from rig import INF, ROOT, now, until
from stage import H, PULSE, R, args, c, ids, patiently, pause, restart, rnd


DECKS = dict(
    nodes="kill term kill-site cold pause pause-site stutter stall cut cut one-way bridge flap lossy slow reset mute wipe restore backup flip rot amnesia "
    "dark-swap dark-early dark-kill dark-term dark-wipe dark-restore slow-disk full-disk full-shard",
    witnesses="kill-four wipe-witness site-disks dark-lose dark-site-disks lone-replica",
    quick="kill term kill-site cold pause pause stutter cut cut one-way bridge flap flap mute wipe restore flip flip amnesia",
    power="power-node power-two power-all power-point kill-then-power fail-write fail-two fail-then-power dark-power storm",
    storms="storm storm storm stutter flap cut pause kill wipe power-two power-all fail-write none",
)
# Only these loads have the clients that such a fault needs, or the checks that allow for it.
ONLY_WITH = dict(ledgers="mute flip", margins="zombie dark-zombie clock clock-start clock-storm")
PROCEDURES: dict[str, Callable[[], str]] = {
    "zombie": procedures.zombie,
    "dark-zombie": procedures.dark_zombie,
    "reshard": procedures.reshard,
    "recover": lambda: procedures.recover(args.recover),
}

backups: dict[str, Path] = {}
notes: dict[str, bytes] = {}
spoiled: set[tuple[str, str]] = set()  # (node, file)


def chosen() -> list[str]:
    usual = ["nodes", "power"] if args.load == "ledgers" else ["storms"]
    decks = DECKS | dict(usual=" ".join(DECKS[name] for name in usual + ["witnesses"] * args.witnesses))
    kinds = [kind for word in args.faults.split(",") for kind in decks.get(word, word).split()]
    if not args.witnesses and set(DECKS["witnesses"].split()) & set(kinds):
        raise ValueError("those faults need --witnesses")
    for load, own in ONLY_WITH.items():
        if load != args.load and (wrong := set(own.split()) & set(kinds)):
            raise ValueError(f"{wrong} need --load {load}")
    return kinds


def step_clock(kind: str, shard: int, node: str) -> str:
    """One site's wall clock is stepped, and later stepped back."""
    ms, names = rnd.choice([-1, 1]) * rnd.choice([400, 5000, 3600000, 90000000]), rnd.choice([[node], c.beside(node)])
    R.stepped_until |= dict.fromkeys(names, INF)
    c.disk_fault(names, "clock", str(ms))
    said = ""
    if kind == "clock-start":
        for n in names:
            c.kill(n)
            restart(n)
        disks.wait(lambda: c.is_ready(node, 1), 15)
    if kind == "clock-storm":
        said = disks.storm(rnd, 8)
    else:
        time.sleep(3)
        pause([c.leader(shard)], 1)
        time.sleep(2)
    c.disk_fault(names, "clock", "0")
    R.stepped_until |= dict.fromkeys(names, now() + 0.5)  # The preloaded library takes a moment to notice.
    return f"{kind} {ms} ms at {names} {said}"


def rot_live(kind: str, node: str) -> str:
    """A running node's recent journal goes bad, and a question about the past meets that."""
    if kind[0] == "d":
        site = rnd.choice([x for x in "abc" if x != node[0]])
        c.cut(lambda k, s, a, b: site in (a, b))
        until(lambda: c.metric(node, "paired") == 1, 60, "no pair formed")
    position = c.get(path := f"/v1/accounts/{PULSE[int(node[1])]}", node)["position"]
    began, file = now(), max(c.data(node).glob("journal-*[0-9]"), key=os.path.getmtime)
    raw = file.read_bytes()
    with file.open("r+b") as f:
        os.pwrite(f.fileno(), bytes([raw[at := min(len(raw.rstrip(b"\0")) * 3 // 4, 60000)] ^ 4]), at)
    H["failing"].append((node, began, began + 40))
    time.sleep(0.3)
    asked = c.call(node, f"{path}?at={position - 1}")
    time.sleep(9)
    until(lambda: c.is_ready(node, 1), 60, f"{node} did not mend its journal")
    c.cut()
    return f"{kind} {node} {str(asked)[:150]}"


def dark_still(shard: int, site: str) -> str:
    """The pair's voters stand still while their partners restart with sound disks."""
    c.cut(lambda k, s, a, b: site in (a, b))
    left = [n for n in c.names if n[1] == str(shard) and n[0] != site]
    until(lambda: all(c.metric(n, "paired") == 1 for n in left), 60, "no pair formed")
    for x, y in (left, left[::-1]):
        for n in c.beside(x):
            c.pause(n)
        disks.power_cut(c.beside(y), rnd)
        for n in c.beside(y):
            restart(n)
        time.sleep(rnd.choice([1.5, 6]))
        for n in c.beside(x):
            c.resume(n)
        until(lambda: all(c.is_ready(n, 1) for n in c.beside(y)), 60, f"{y} did not return after {x} stood still")
    c.cut()
    return f"dark-still ({site} dark)"


def detour(site: str) -> str:
    c.links("lossy", lambda *_: True)
    c.cut(lambda k, s, a, b: site not in (a, b))
    for _ in range(6):
        time.sleep(1)
        c.links("reset", lambda *_: rnd.random() < 0.3)
    c.links("lossy", lambda *_: False)
    c.cut()
    return f"detour by way of {site}"


def hang(kind: str, shard: int, site: str) -> str:
    """A disk's syncs or reads hang, perhaps while a site is dark."""
    c.cut(lambda k, s, a, b: kind == "dark-hang" and site in (a, b))
    time.sleep(1)
    node, call = rnd.choice(
        [c.leader(shard), rnd.choice([n for n in c.names if n[1] == str(shard) and n[0] != site])]
    ), rnd.choice(["sync", "sync", "read"])
    c.disk_fault([node], call, "-1 /data/")
    time.sleep(rnd.choice([7, 13]))
    c.disk_fault([node], call)
    c.cut()
    return f"{kind} of {node}'s {call}" + f" ({site} dark)" * (kind == "dark-hang")


def dark_storm(shard: int, site: str) -> str:
    """Power cuts and failed writes at the survivors, in turn, once they have paired."""
    c.cut(lambda k, s, a, b: site in (a, b))
    left, said = [n for n in c.names if n[1] == str(shard) and n[0] != site], []
    until(lambda: all(c.metric(n, "paired") == 1 for n in left), 60, "no pair formed")
    for name in rnd.choices(left, k=3):
        how = rnd.choice(["power", "power", "fail", "wipe"])
        said.append(disks.fail_writes([name], rnd) if how == "fail" else disks.power_cut(c.beside(name), rnd))
        for n in [name] if how == "fail" else c.beside(name):
            if how == "wipe":
                disks.wipe(n)
                said.append("wiped")
            restart(n)
        until(
            lambda: all(c.is_ready(n, 1) for n in c.beside(name)), 60, f"{name} did not return with {site} dark: {said}"
        )
    c.cut()
    return f"dark-storm ({site} dark) {said}"


def wipe_storm(node: str) -> str:
    """One site's voters lose their disks, and the other faults go on while they rebuild."""
    for n in c.beside(node):
        c.kill(n)
        disks.wipe(n)
        restart(n)
    return f"wipe-storm {node} " + disks.storm(rnd, 8)


def fault(kind: str) -> str:
    shard, site, hold = rnd.randint(1, c.shards), rnd.choice("aabc"), rnd.choice([0.1, 0.3, 1, 2.5])
    lead = c.leader(shard)
    node = rnd.choice([lead, lead, f"{rnd.choice('abc')}{shard}"])
    data = c.data(node)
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
                disks.wipe(n)
            restart(n)

    def backup(name: str) -> None:
        c.pause(name)
        shutil.rmtree(path := c.scratch / f"backup-{name}", ignore_errors=True)
        time.sleep(0.02)
        shutil.copytree(c.data(name), path)
        notes[name] = c.high_water(name).read_bytes()
        c.resume(name)
        backups[name] = path

    def restore(name: str) -> None:  # Half the time as an image of the whole machine, which passes for current.
        disks.wipe(name)
        shutil.copytree(backups[name], c.data(name))
        if name in notes and (kind == "false-attest" or rnd.random() < 0.5):
            c.high_water(name).write_bytes(notes[name])
            H["notes"].append(f"{name} restored with its old high-water")

    if kind in disks.KINDS:
        return disks.fault(kind, rnd, shard, node)
    elif kind in PROCEDURES:
        return PROCEDURES[kind]()
    elif kind in ("clock", "clock-start", "clock-storm"):
        return step_clock(kind, shard, node)
    elif kind in ("rot-live", "dark-rot-live"):
        return rot_live(kind, node)
    elif kind in ("hang", "dark-hang"):
        return hang(kind, shard, site)
    elif kind == "dark-still":
        return dark_still(shard, site)
    elif kind == "dark-storm":
        return dark_storm(shard, site)
    elif kind == "wipe-storm":
        return wipe_storm(node)
    elif kind == "detour":
        return detour(site)
    elif kind in ("kill", "term"):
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
        disks.wipe(node)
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
            pause([c.leader(shard)], rnd.uniform(0.04, 0.16))
            time.sleep(rnd.random() * 0.15)
    elif kind == "cut":
        c.cut(lambda k, s, a, b: site in (a, b))
        t = now()
        R.probe(site, hold + 2.5)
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
        R.java(
            "a",
            "mute",
            ",".join(s + rnd.choice(["main", "main", "aux"]) for s in rnd.sample("abc", rnd.choice([2, 3]))),
        )
        time.sleep(0.7)
        pause([lead], 0.5)
        time.sleep(0.7)
        R.java("a", "mute", "-")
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
            R.probe(site, 2)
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
            disks.wipe(node)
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
            for name in left[: 1 + (second in ("kill", "power"))]:
                if second == "site-disks":
                    spoil_site(name)
                elif second == "power":
                    H["notes"].append(disks.power_cut(c.beside(name), rnd))
                    for n in c.beside(name):
                        restart(n)
                else:
                    c.kill(name, signal.SIGTERM if second == "term" else signal.SIGKILL)
                    if second == "wipe":
                        disks.wipe(name)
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
        disks.wipe(node)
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
        disks.forget(node)
        spoiled.add((node, file.name))
        kind += " " + file.name
        H["lost_identities"].extend([node] * (file.name == "identity"))
        restart(node)
    elif kind == "rot":  # The leader's snapshots go bad unseen, and a follower then needs one.
        for file in sorted(c.data(lead).glob("snapshot-*"), key=os.path.getmtime)[-1:]:
            with file.open("r+b") as f:
                f.seek(file.stat().st_size // 2)
                byte = f.read(1)
                f.seek(-1, 1)
                f.write(bytes([byte[0] ^ 4]))
            spoiled.add((lead, file.name))
        node = f"c{shard}" if lead[0] != "c" else f"b{shard}"
        c.kill(node)
        disks.wipe(node)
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
        kind, node = kind.split("-", 1)
        for name in (name for name in c.names if name[0] == node):
            c.kill(name, signal.SIGTERM)
            restart(name)
    elif kind.startswith(("upgrade-", "downgrade-")):
        kind, node = kind.split("-", 1)
        c.kill(node, rnd.choice([signal.SIGTERM, signal.SIGTERM, signal.SIGKILL]))
        c.builds[node] = c.first_build if kind == "downgrade" else ROOT
        restart(node)
        time.sleep(3)
    elif kind == "activate":
        procedures.activate()
        node = "-"
    elif kind == "none":
        time.sleep(5)
    else:
        raise ValueError(f"there is no fault {kind}")
    return f"{kind} {node if not kind.endswith(('site', 'cut')) else site}"
