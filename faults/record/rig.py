"""A loopback cluster, with a proxy on each link between sites if asked. Run scripts from the project's root.

BASE_PORT is the first port. A cluster takes 12 for each shard, and its proxies 12 more for each shard.
Witnesses add 6 for each shard, and 12 for their proxies. A node whose machine can be replaced listens on ports 88 to 95 above it.
"""
import http.client
import importlib
import itertools
import json
import logging
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from collections import defaultdict
from collections.abc import Callable, Iterable
from datetime import datetime, timezone
from pathlib import Path
from typing import Any


Json = dict[str, Any]
Expect = Callable[..., None]  # expect(promise, whether it holds, details to print if not)
INF = float("inf")
HERE = Path(__file__).resolve().parent
ROOT = Path(".").resolve()
now = time.time
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))


DAY = 86400
SHIFTS = (84, 88)  # How far above its named ports each of two machines listens.


def python_client() -> Any:
    sys.path.insert(0, str(ROOT / "python/src"))
    logging.getLogger("shortfall").setLevel(logging.ERROR)
    return importlib.import_module("shortfall")


def java_program() -> str:
    return (
        os.environ.get("JAVA_HOME")
        or subprocess.run([ROOT / "bin/java-home"], capture_output=True, text=True).stdout.strip()
    ) + "/bin/java"


def classpath() -> str:
    return f"{ROOT}/lib/*" if (ROOT / "lib").is_dir() else f"{ROOT}/cli/target/shortfall.jar:{ROOT}/cli/target/lib/*"


def iso(t: float | None = None) -> str:
    return datetime.fromtimestamp(now() if t is None else t, timezone.utc).isoformat(timespec="microseconds")


def seconds_of(text: str) -> float:
    return datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


def position(token: str, shard: int) -> int:
    return int(token.split("-")[1 + shard].rstrip("_"), 36)


def scope(roles: Iterable[str]) -> Json:
    """The sources and feeds that a new token must name."""
    return {key: ["*"] for role, key in (("fills", "sources"), ("prices", "feeds")) if role in roles}


def is_gap(reason: Json) -> bool:
    """A drop copy's gap. It flags every account, so check_fix.check_gaps judges it on all of them."""
    return bool(
        reason["flag"] == "incomplete"
        and reason["reason"] == "rejected_report"
        and reason.get("input", "").startswith("gap ")
    )


def seconds_into(H: Json, t: float) -> float:
    return round(t - int(H["T0"]) / 1000, 2)


def own_flags(answer: Json) -> list[Json]:
    return [x for x in answer["reasons"] if x["flag"] == "incomplete" and not is_gap(x)]


def until(check: Callable[[], object], seconds: float, what: str) -> Any:
    end = now() + seconds
    while not (value := check()):
        if now() > end:
            raise TimeoutError(what)
        time.sleep(0.1)
    return value


def shard_of(name: str, shards: int) -> int:
    h = 0
    for ch in name:
        h = (31 * h + ord(ch)) & 0xFFFFFFFF
    h = ((h ^ h >> 16) * 0x85EBCA6B) & 0xFFFFFFFF
    h = ((h ^ h >> 13) * 0xC2B2AE35) & 0xFFFFFFFF
    return 1 + ((h ^ h >> 16) & 1023) * shards // 1024


class Cluster:
    def __init__(
        self,
        shards: int = 1,
        wan: bool = False,
        opts: str = "",
        keep: bool = False,
        before_start: Callable[["Cluster"], None] | None = None,
        first_build: Path = ROOT,
        witnesses: bool = False,
        tls: bool = False,
        grows: bool = False,
        is_b1_replaceable: bool = False,
    ) -> None:
        self.trust = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT) if tls else None
        self.shards, self.wan, self.opts, self.keep, self.before_start = shards, wan, opts, keep, before_start
        self.first_build = self.command_build = first_build
        self.final_shards, self.shift = shards + grows, SHIFTS[0] * is_b1_replaceable
        self.homes: dict[str, Path] = {}  # The cluster folders of machines that have replaced others.
        self.builds: dict[str, Path] = defaultdict(lambda: first_build)  # The build with which each node starts.
        self.port = int(os.environ.get("BASE_PORT", 12200))
        self.names = [f"{s}{n}" for n in range(1, shards + 1) for s in "abc"]
        self.base = {name: self.port + 4 * i for i, name in enumerate(self.names)}
        self.witnesses = [f"{name}-w{n}" for name in self.names for n in (1, 2)] * witnesses
        self.base |= {name: self.port + 12 * shards + i for i, name in enumerate(self.witnesses)}
        self.voters = self.names + self.witnesses  # A name starts with its site and its shard.
        self.procs: dict[str, subprocess.Popen[Any]] = {}
        self.helpers: list[subprocess.Popen[Any]] = []
        self.proxies: list[subprocess.Popen[str]] = []
        self.tags: list[str] = []
        self.next_port, self.link_lock = self.port + (12 + 6 * witnesses) * self.final_shards, threading.Lock()
        self.closed, self.trading_ended, self.local = False, False, threading.local()

    def __enter__(self) -> "Cluster":
        proxied = self.next_port - self.port + len(self.witnesses)
        for port in range(self.port, self.next_port + self.wan * proxied):
            with socket.socket() as s:
                s.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                s.bind(("127.0.0.1", port))  # Fails if the port is taken.
        self.scratch = Path(tempfile.mkdtemp())
        self.dir = self.scratch / "cluster"
        try:
            done = self.cli("init", self.dir, *self._layout())
            assert done.returncode == 0, done
            if self.trust:
                self.trust.load_verify_locations(self.dir / "tls/ca.crt")
            shim = HERE / "shim.c"
            subprocess.run(["gcc", "-shared", "-fPIC", "-O1", "-o", self.scratch / "shim.so", shim], check=True)
            self.secret = (self.dir / "admin.token").read_text().strip()
            if self.before_start:
                self.before_start(self)
            if self.wan:
                self._route(self.voters)
            if self.shift:
                self.front = self.helper("Front", self.shift, *range(self.base["b1"], self.base["b1"] + 4))
                assert self.front.stdout
                self.front.stdout.readline()
            for name in self.voters:
                self.start(name)
            self.ready()
        except BaseException:
            self.__exit__()
            raise
        return self

    def _layout(self) -> list[object]:
        """The options of init. Only a topology file gives a cluster TLS."""
        if not self.trust:
            return [
                "--local",
                "--shards",
                self.shards,
                "--base-port",
                self.port,
                *["--witnesses"][: len(self.witnesses)],
            ]
        with (topology := self.scratch / "topology.toml").open("w") as toml:
            for key, names in (("nodes", self.names), ("witnesses", self.witnesses)):
                rows = [f"{{site='{n[0]}', shard={n[1]}, host='127.0.0.1', peer_port={self.base[n]}}}" for n in names]
                toml.write(f"{key} = [{', '.join(rows)}]\n")
        return ["--topology", topology]

    def __exit__(self, *_: object) -> None:
        self.closed = True
        for p in [*self.procs.values(), *self.helpers]:
            p.kill()
            p.wait()
        if not self.keep:
            shutil.rmtree(self.scratch)

    def helper(self, name: str, *args: object) -> subprocess.Popen[str]:
        """Starts one of this folder's Java programs."""
        classes = self.scratch / "classes"
        subprocess.run(
            [
                java_program() + "c",
                "-J-XX:TieredStopAtLevel=1",
                "-proc:none",
                "-d",
                classes,
                "-cp",
                classpath(),
                HERE / f"{name}.java",
            ],
            check=True,
        )
        p = subprocess.Popen(
            [
                java_program(),
                "--enable-native-access=ALL-UNNAMED",
                "-Xmx600m",
                "-XX:TieredStopAtLevel=1",
                "-XX:ActiveProcessorCount=3",
                "-cp",
                f"{classpath()}:{classes}",
                name,
                *map(str, args),
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=(self.scratch / f"{name}.log").open("w"),
            text=True,
        )
        self.helpers.append(p)
        return p

    def _route(self, names: list[str]) -> None:
        text, args = (self.dir / "cluster.toml").read_text(), []
        for name in names:
            for site in sorted(set("abc") - {name[0]}):
                text += f"\n[[routes]]\nfrom = '{site}'\nto = '{name}'\n"
                for i, kind in enumerate(("peer",) if name in self.witnesses else ("peer", "client")):
                    text += f"{kind} = '127.0.0.1:{self.next_port}'\n"
                    tags = [f"{kind}{name[1]}-{site}{name[0]}", f"{kind}{name[1]}-{name[0]}{site}"]
                    self.tags += tags
                    delay_ms = 17 if "c" in (site, name[0]) else 1
                    args.append(f"{self.next_port}:{self.base[name] + i}:{delay_ms}:{tags[0]}:{tags[1]}")
                    self.next_port += 1
        proxy = self.helper("Proxy", *args)
        assert proxy.stdout
        proxy.stdout.readline()
        self.proxies.append(proxy)
        (self.dir / "next.toml").write_text(text)
        os.rename(self.dir / "next.toml", self.dir / "cluster.toml")

    def add_shard(self) -> None:
        """Starts the nodes that `reshard` has added."""
        config = tomllib.loads((self.dir / "cluster.toml").read_text())
        nodes, witnesses = config["nodes"], config.get("witnesses", [])
        added = {x["name"]: x["peer_port"] for x in nodes + witnesses if x["name"] not in self.voters}
        self.witnesses = [x["name"] for x in witnesses]
        self.base |= added
        self._route(list(added))
        for name in added:
            self.start(name)
        self.names = [x["name"] for x in nodes]
        self.voters = self.names + self.witnesses
        self.shards += 1

    def name_b1(self, shift: int) -> None:
        """Gives the host name of b1 to the machine with that shift."""
        print(shift, file=self.front.stdin, flush=True)

    def home(self, name: str) -> Path:
        return self.homes.get(name, self.dir)

    def data(self, name: str) -> Path:
        return self.home(name) / "data" / name

    def high_water(self, name: str) -> Path:
        return self.home(name) / f"{name}.high-water"

    def links(self, order: str, test: Callable[..., object]) -> None:
        """test(kind, shard, from site, to site) chooses directions of links. Proxy.java lists the orders."""
        chosen = [t for t in sorted(set(self.tags)) if test(t[:-4], int(t[-4]), t[-2], t[-1])]
        with self.link_lock:
            for proxy in self.proxies:
                assert proxy.stdout
                print(order, *chosen, file=proxy.stdin, flush=True)
                proxy.stdout.readline()

    def cut(self, test: Callable[..., object] = lambda kind, shard, src, dst: False) -> None:
        """Holds every direction that the test names; no argument heals."""
        self.links("hold", test)

    def start(self, name: str) -> None:
        heap = "" if name in self.witnesses else "-Xmx768m -Xms512m"
        opts = f"{heap} -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=3 {self.opts} {os.environ.get('SHORTFALL_JAVA_OPTS', '')}"
        (self.scratch / f"disk-{name}/trash").mkdir(parents=True, exist_ok=True)
        with (self.scratch / f"{name}.log").open("a") as log:
            self.procs[name] = subprocess.Popen(
                [self.builds[name] / "bin/shortfall", "node", name, "--cluster", self.home(name)],
                stdout=log,
                stderr=log,
                env=dict(
                    os.environ,
                    SHORTFALL_JAVA_OPTS=opts,
                    SHORTFALL_NO_BUILD="1",
                    LD_PRELOAD=str(self.scratch / "shim.so"),
                    SHIM_DIR=str(self.scratch / f"disk-{name}"),
                    SHIM_TRACK=str(self.home(name)),
                    SHIM_SHIFT=str(self.shift * (name == "b1")),
                ),
            )

    def disk_fault(self, names: list[str], fault: str, setting: str = "") -> None:
        """shim.c lists the faults. No setting ends one."""
        for name in names:
            (folder := self.scratch / f"disk-{name}").mkdir(exist_ok=True)
            (folder / fault).write_text(setting)

    def http_connection(self, node: str, timeout: float) -> http.client.HTTPConnection:
        if self.trust:
            return http.client.HTTPSConnection("127.0.0.1", self.base[node] + 2, timeout=timeout, context=self.trust)
        return http.client.HTTPConnection("127.0.0.1", self.base[node] + 2, timeout=timeout)

    def fix_connection(self, node: str) -> socket.socket:
        plain = socket.create_connection(("127.0.0.1", self.base[node] + 3), 1)
        return self.trust.wrap_socket(plain, server_hostname="127.0.0.1") if self.trust else plain

    def kill(self, name: str, sig: int = signal.SIGKILL) -> None:
        self.procs[name].send_signal(sig)
        try:
            self.procs[name].wait(90)
        except subprocess.TimeoutExpired:
            raise TimeoutError(f"{name} did not stop") from None
        del self.procs[name]

    def dump_threads(self) -> None:
        """Each JVM writes its stacks to its log."""
        for name in self.names:
            if self.call(name, "/healthz", timeout=1)[0]:
                self.procs[name].send_signal(signal.SIGQUIT)

    def confine(self, name: str, cores: set[int]) -> None:
        for task in os.listdir(f"/proc/{self.procs[name].pid}/task"):
            try:
                os.sched_setaffinity(int(task), cores)
            except OSError:
                pass

    def pause(self, name: str) -> None:
        self.procs[name].send_signal(signal.SIGSTOP)

    def resume(self, name: str) -> None:
        self.procs[name].send_signal(signal.SIGCONT)

    def log(self, name: str) -> str:
        return (self.scratch / f"{name}.log").read_text()

    def metric(self, name: str, metric: str) -> float | None:
        found = re.search(
            rf"^shortfall_{metric}(\{{.*\}})? (\S+)", str(self.call(name, "/metrics", timeout=1)[1]), re.M
        )
        return float(found[2]) if found else None

    def leader(self, shard: int) -> str:
        return next((n for n in self.names if n[1] == str(shard) and self.metric(n, "leader")), f"a{shard}")

    def ready(self, names: list[str] | None = None, seconds: float = 90) -> None:
        for name in names or list(self.procs):
            until(lambda: self.is_ready(name), seconds, f"{name} is not ready")

    def is_ready(self, name: str, timeout: float = 8) -> bool:
        if name not in self.witnesses:
            return self.call(name, "/readyz", timeout=timeout)[0] == 200
        metrics = str(self.call(name[:2], "/metrics", timeout=timeout)[1])
        return f'shortfall_witness_voting{{peer="{name}"}} 1' in metrics

    def beside(self, node: str) -> list[str]:
        """The node and its witnesses."""
        return [name for name in self.voters if name[:2] == node]

    def cli(self, *args: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [self.command_build / "bin/shortfall", *map(str, args)],
            capture_output=True,
            text=True,
            env=dict(
                os.environ,
                SHORTFALL_CLUSTER=str(self.dir),
                SHORTFALL_NO_BUILD="1",
                SHORTFALL_JAVA_OPTS="-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=3",
            ),
        )

    def call(
        self,
        node: str,
        path: str,
        body: Json | list[Json] | None = None,
        timeout: float = 8,
        method: str | None = None,
        secret: str | None = None,
    ) -> tuple[int, Any]:
        """(status, reply); the status is 0 if the node did not answer. A caller that gives up closes its connection."""
        kept = self.local.__dict__.setdefault("kept", {})
        conn, owner, at = kept.pop(node, (None, None, 0))
        if conn and (owner is not self.procs.get(node) or now() - at > 20):
            conn.close()
            conn = None
        owner, conn = self.procs.get(node), conn or self.http_connection(node, timeout)
        try:
            if conn.sock:
                conn.sock.settimeout(timeout)
            conn.request(
                method or ("GET" if body is None else "POST"),
                path,
                None if body is None else json.dumps(body).encode(),
                {"Authorization": "Bearer " + (secret or self.secret)},
            )
            reply = conn.getresponse()
            text = reply.read().decode()
            if not reply.will_close:
                kept[node] = (conn, owner, now())
            return reply.status, json.loads(text) if text[:1] == "{" else text
        except (OSError, http.client.HTTPException) as e:
            conn.close()
            return 0, repr(e)

    def post(self, kind: str, rows: list[Json], node: str = "a1") -> list[str]:
        status, reply = until(lambda: (r := self.call(node, "/v1/" + kind, rows))[0] not in (0, 503) and r, 60, kind)
        assert status == 200, (kind, status, reply)
        return [r["status"] for r in reply["results"]]

    def get(self, path: str, node: str = "a1") -> Json:
        reply: Json = until(lambda: (r := self.call(node, path))[0] == 200 and r[1], 30, path)
        return reply

    def account_in(self, shard: int, stem: str) -> str:
        return next(n for i in itertools.count() if shard_of(n := f"{stem}{i}", self.final_shards) == shard)

    def issue(self, name: str, *roles: str) -> str:
        for n in range(21):
            status, reply = self.call("a1", "/v1/tokens", dict(name=f"{name}{n}", roles=roles, **scope(roles)))
            if status == 200:
                return str(reply["secret"])
        raise AssertionError(reply)

    def start_feed(self, prices: Json, feed: str = "main") -> None:
        """Gives each site an image of the prices, which the caller may change, every 30 ms."""

        def run(site: str) -> None:
            for sequence in itertools.takewhile(lambda _: not self.closed, itertools.count(1)):
                at = iso(now() - 0.002)
                rows = [dict(instrument=i, price=str(p), time=at) for i, p in list(prices.items())]
                self.call(
                    site + "1", "/v1/prices", dict(feed=feed, sequence=sequence, image=True, time=at, ticks=rows), 0.3
                )
                time.sleep(0.03)

        for site in "abc":
            threading.Thread(target=run, args=(site,), daemon=True).start()
