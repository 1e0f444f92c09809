"""smallrig's cluster, in which each node has its own cluster folder and wall clock, as on real hosts."""
import itertools, threading, tomllib
import os
import shutil
import signal
import subprocess
import time
from datetime import datetime, timezone
from pathlib import Path
from smallrig import Cluster, ENV, until

iso = lambda ahead=0: datetime.fromtimestamp(time.time() + ahead, timezone.utc).isoformat(timespec="microseconds")
brief = lambda a: dict(
    {k: a[k] for k in ("equity", "requirement", "shortfall", "stale", "incomplete")},
    reasons=[r["reason"] for r in a["reasons"]],
)


class Hosts(Cluster):
    def start(self, name):
        if not (shim := self.scratch / "clock.so").exists():
            subprocess.run(
                ["gcc", "-shared", "-fPIC", "-O1", "-o", shim, Path(__file__).parent / "clock.c"], check=True
            )
        if not (home := self.scratch / name).exists():
            shutil.copytree(self.dir, home, ignore=shutil.ignore_patterns("data"))
            (home / "data").mkdir()
            os.rename(self.dir / "data" / name, home / "data" / name)
        with (self.scratch / f"{name}.log").open("a") as log:
            self.procs[name] = subprocess.Popen(
                ["bin/shortfall", "node", name, "--cluster", home],
                env=dict(ENV, LD_PRELOAD=str(shim), SHIM_DIR=str(home)),
                stdout=log,
                stderr=log,
            )

    def step(self, names, seconds):
        for name in names:
            (self.scratch / name / "clock").write_text(str(seconds))

    def reshard(self, shards):
        """Steps 1 to 3 of resharding.md. Only on loopback does the command go on to wait for the nodes, so it is ended once it has written its files."""
        command = subprocess.Popen(
            ["bin/shortfall", "reshard", "--shards", str(shards), "--cluster", self.dir],
            env=ENV,
            start_new_session=True,
        )
        try:
            added = until(
                lambda: [
                    x
                    for x in tomllib.loads((self.dir / "cluster.toml").read_text())["nodes"]
                    if x["name"] not in self.names
                ],
                40,
                "reshard",
            )
        finally:
            os.killpg(command.pid, signal.SIGKILL)
            command.wait()
        for x in added:
            self.base[x["name"]] = x["peer_port"]
            self.start(x["name"])
        until(lambda: all("ready for the fork" in self.log(x["name"]) for x in added), 60, "ready for the fork")

    def give_file(self, names):
        for name in names:
            shutil.copy(self.dir / "cluster.toml", self.scratch / name / "next.toml")
            os.rename(self.scratch / name / "next.toml", self.scratch / name / "cluster.toml")

    def get(self, path, name="a1"):
        return until(lambda: (r := self.call(name, "/v1/" + path))[0] == 200 and r[1], 30, path)

    def feed(self, prices):
        """Gives each site an image of these prices every 30 ms, until the returned event is set."""

        def run(node):
            while not stop.wait(0.03):
                at = iso(-0.002)
                self.call(
                    node,
                    "/v1/prices",
                    dict(
                        feed="main",
                        sequence=next(numbers[node]),
                        image=True,
                        time=at,
                        ticks=[dict(instrument=i, price=str(p), time=at) for i, p in list(prices.items())],
                    ),
                    0.5,
                )

        stop, numbers = threading.Event(), self.__dict__.setdefault(
            "numbers", {n: itertools.count(1) for n in self.names[:3]}
        )
        for node in numbers:
            threading.Thread(target=run, args=(node,), daemon=True).start()
        return stop
