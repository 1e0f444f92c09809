"""Real nodes on the loopback address, with two shards at each of three sites."""

import itertools
import os
import random
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import TypeVar

from shortfall import Client

LAUNCHER = Path(__file__).parents[2] / "bin/shortfall"
SITES = "abc"
SHARDS = (1, 2)
PORTS_PER_NODE = 4
HTTP_PORT = 2

T = TypeVar("T")


def wait_for(what: str, value: Callable[[], T | None]) -> T:
    deadline = time.monotonic() + 90
    while time.monotonic() < deadline:
        if result := value():
            return result
        time.sleep(0.05)
    raise AssertionError(f"timed out waiting for {what}")


def free_ports(count: int) -> int:
    """They are below the ports that the system gives to outgoing connections, so a restarted node gets its own back."""
    while True:
        first = random.randrange(10_000, 32_000)
        try:
            with ExitStack() as listeners:
                for port in range(first, first + count):
                    listeners.enter_context(socket.create_server(("127.0.0.1", port)))
            return first
        except OSError:
            continue


class LocalCluster:
    def __init__(self) -> None:
        self._scratch = tempfile.TemporaryDirectory()
        self._folder = Path(self._scratch.name, "cluster")
        self._nodes: dict[str, list[subprocess.Popen[bytes]]] = {}
        first = free_ports(len(SITES) * len(SHARDS) * PORTS_PER_NODE)
        options = ["--local", "--shards", str(len(SHARDS)), "--base-port", str(first)]
        subprocess.run([LAUNCHER, "init", self._folder, *options], check=True, stdout=subprocess.DEVNULL)
        ports = itertools.count(first + HTTP_PORT, PORTS_PER_NODE)
        self.urls = {site: f"http://127.0.0.1:{port}" for site, port in zip(SITES, ports)}
        self.admin_token = (self._folder / "admin.token").read_text()

    def client(self, home: str = "a") -> Client:
        urls = [self.urls[site] for site in sorted(SITES, key=lambda site: site != home)]
        return Client(urls, self.admin_token, timeout_s=90)

    def start(self, site: str) -> None:
        with open(self._folder / f"{site}.log", "ab") as log:
            self._nodes[site] = [
                subprocess.Popen(
                    [LAUNCHER, "node", f"{site}{shard}", "--cluster", self._folder], stdout=log, stderr=log
                )
                for shard in SHARDS
            ]

    def signal(self, site: str, number: signal.Signals) -> None:
        for node in self._nodes[site]:
            node.send_signal(number)

    def pause(self, site: str) -> None:
        """Returns once the nodes have stopped. On a busy machine, their threads run on for a while after the signal."""
        self.signal(site, signal.SIGSTOP)
        for node in self._nodes[site]:
            os.waitpid(node.pid, os.WUNTRACED)

    def kill(self, site: str) -> None:
        self.signal(site, signal.SIGKILL)
        for node in self._nodes.pop(site):
            node.wait()

    def leader_site(self) -> str:
        """Waits until every node serves, and gives the site that leads the first shard."""

        def find() -> str | None:
            with self.client() as client:
                nodes = client.get("/v1/status")["nodes"]
            serving = {
                node["name"]: shard["role"] for node in nodes for shard in node.get("shards", ()) if shard["serving"]
            }
            leaders = [site for site in SITES if serving.get(f"{site}1") == "leader"]
            return leaders[0] if leaders and len(serving) == len(SITES) * len(SHARDS) else None

        return wait_for("every node to serve", find)

    def close(self) -> None:
        for site in list(self._nodes):
            self.kill(site)
        self._scratch.cleanup()
