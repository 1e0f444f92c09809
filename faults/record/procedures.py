"""What an operator does by the manual while the clients go on: an upgrade, a reshard, a recovery, and the replacement of a machine."""
import shutil
import signal
import subprocess
import time
from typing import Any

import disks
from rig import Json, SHIFTS, ROOT, now, until
from stage import H, PULSE, R, c, restart, rnd, settle


RULES = 8


def new_machine(name: str) -> None:
    """Only a cluster with TLS has certificates to replace."""
    c.homes[name] = c.scratch / f"machine-{now()}"
    if c.trust:
        done = c.cli("replace", name, c.homes[name])
        assert done.returncode == 0, done
    else:
        shutil.copytree(c.dir, c.homes[name], ignore=shutil.ignore_patterns("data", "*.high-water"))


def replace_b1() -> tuple[subprocess.Popen[Any], int]:
    old = c.procs.pop("b1"), c.shift
    c.helpers.append(old[0])
    old[0].send_signal(signal.SIGSTOP)
    c.shift = sum(SHIFTS) - c.shift
    new_machine("b1")
    disks.forget("b1")
    c.name_b1(c.shift)
    restart("b1")
    return old


def zombie() -> str:
    """b1's machine hangs, is replaced by the runbook, and wakes, perhaps while another site is cut off."""
    led = c.leader(1)
    old, old_shift = replace_b1()
    when = rnd.choice(["early", "ready", "ready"])
    if when == "early":
        time.sleep(1.5)
    else:
        settle()
    cut = rnd.choice(["a", "c", None])
    c.cut(lambda k, s, x, y: cut in (x, y))
    old.send_signal(signal.SIGCONT)
    c.base["old"] = c.base["b1"] + old_shift
    R.read_at("old", 7)
    c.cut()
    old.kill()
    old.wait()
    return f"zombie, which woke {when}, with {cut} cut off; {led} led"


def dark_zombie() -> str:
    """Site c is dark, b1 is replaced, a1 loses its disk, and the old b1 wakes and has its host name again."""
    c.cut(lambda k, s, a, b: "c" in (a, b))
    until(lambda: all(c.metric(n, "paired") == 1 for n in ("a1", "b1")), 60, "no pair formed")
    old, old_shift = replace_b1()
    c.ready(["a1", "b1"], 60)
    time.sleep(5)
    c.kill("a1")
    disks.wipe("a1")
    c.name_b1(old_shift)
    old.send_signal(signal.SIGCONT)
    restart("a1")
    served = disks.wait(lambda: c.is_ready("a1", 1), 20)
    time.sleep(4)
    old.kill()
    old.wait()
    c.name_b1(c.shift)
    c.cut()
    return f"dark-zombie; a1 {'served' if served else 'did not serve'} with the old b1"


def dismiss_unverified(shard: int) -> None:
    """A statement would end these flags too, but it would also mend the figures that the checks compare."""

    def flags() -> list[Json]:
        status, reply = c.call(f"c{shard}", "/v1/doubts?limit=100000&holders=100000")
        return [d for d in reply["doubts"] if d["reason"] == "unverified"] if status == 200 else []

    rows = [
        dict(account=account, position=doubt["position"], operator="ops", reason="all was sent again")
        for doubt in until(flags, 30, "the flags that a recovery leaves")
        for account in doubt["holders"]
    ]
    until(lambda: c.call(f"c{shard}", "/v1/dismissals", rows)[0] == 200, 30, "the dismissal of those flags")


def recover(shard: int) -> str:
    """The runbook's "Two sites are lost for good", while every client goes on. Site c has fallen 4 s behind."""
    rec: Json = dict(shard=shard, secret=c.issue("before", "read"), cut=now())
    H["recovery"] = rec
    c.cut(lambda k, s, a, b: s == shard and "c" in (a, b))
    time.sleep(4)
    lost = [n for n in c.voters if n[0] in "ab" and n[1] == str(shard)]
    for n in lost:
        c.procs[n].kill()
    for n in lost:
        c.kill(n)
        disks.wipe(n)
        c.high_water(n).unlink(missing_ok=True)
        if c.trust:  # The machine is made again where it was, since the proxies and the disk's shim know that path.
            done = c.cli("replace", n, new := c.scratch / f"machine-{now()}")
            assert done.returncode == 0, done
            shutil.copytree(new / "tls", c.home(n) / "tls", dirs_exist_ok=True)
            shutil.move(new / c.high_water(n).name, c.high_water(n))
    rec["lost"] = now()
    c.links("reset", lambda k, s, a, b: s == shard)
    c.cut()
    for n in lost:
        restart(n)
    until(lambda: c.call(f"a{shard}", "/healthz")[0] == 200, 60, "the new node")
    until(lambda: c.cli("attest", f"a{shard}", "--reason", "two sites are lost").returncode == 0, 40, "attest")
    until(lambda: c.call(f"c{shard}", f"/v1/accounts/{PULSE[shard]}")[0] == 200, 60, "the recovered shard")
    rec["attested"] = now()
    rec["token"] = until(
        lambda: (x := c.call(f"c{shard}", "/v1/status", secret=rec["secret"])[0]) not in (0, 503) and x,
        60,
        "the old token",
    )
    rec["again"] = R.send_again(rec["cut"] - 2, rec["lost"] + 1)
    rec["resent"] = now()
    if (done := c.cli("dismiss", "--gap", "recovery", "--reason", "sent again")).returncode:
        H["bad"].append(f"Recovery: the dismissal was refused: {done.stdout} {done.stderr}")
    else:
        dismiss_unverified(shard)
        rec["dismissed"] = now()
    return f"recover {shard}: {sum(a['status'] == 'saved' for a in rec['again'])} of {len(rec['again'])} resent inputs had been lost"


def reshard() -> str:
    until(lambda: c.cli("reshard", "--shards", 2).returncode == 0, 40, "reshard was refused")
    c.add_shard()
    time.sleep(rnd.choice([0, 1, 2, 3]))
    return "reshard " + disks.storm(rnd, 10)


def upgrade_steps() -> list[str]:
    """Every voter in turn, and one node back and forth."""
    first = rnd.choice(c.names)
    others = [n for n in rnd.sample(c.voters, len(c.voters)) if n != first]
    steps = [f"upgrade-{first}", f"downgrade-{first}", *(f"upgrade-{n}" for n in [*others, first]), "activate"]
    return ["none", *steps, "none"]


def activate() -> None:
    until(
        lambda: all(c.metric(n, "rules_version") == RULES for n in c.names),
        60,
        f"version {RULES} did not become active",
    )
    c.command_build, H["version_8_from"] = ROOT, now()
