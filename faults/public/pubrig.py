"""Three nodes on loopback, for the scripts beside this file. Run them from the project's root.
BASE_PORT gives the first of 12 ports. Exit codes: 1 the bug shows, 0 the product does right, 2 the harness failed."""
import datetime
import http.client
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from decimal import Decimal as D

SF = os.path.abspath("bin/shortfall")
BASE = int(os.environ.get("BASE_PORT", "11400"))
CONTROL = "--control" in sys.argv
NODES = ["a1", "b1", "c1"]
SMALL = "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=3 "
START = datetime.datetime.now(datetime.timezone.utc)


def day(ago, form="%Y-%m-%d"):
    return (START - datetime.timedelta(days=ago)).strftime(form)


def at(ago, clock):
    return "%sT%s:00Z" % (day(ago), clock)


def iso(seconds=0):
    return (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=seconds)).strftime(
        "%Y-%m-%dT%H:%M:%S.%fZ"
    )


class Cluster:
    def __init__(self, config="", java=None):
        """java: more JVM options, by node."""
        self.top = tempfile.mkdtemp()
        self.dir = self.top + "/cluster"
        self.procs = {}
        self.count = 0
        self.config, self.java = config, java or {}

    def __enter__(self):
        try:
            for port in range(BASE, BASE + 12):
                with socket.socket() as s:
                    s.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                    s.bind(("127.0.0.1", port))
            subprocess.run(
                [SF, "init", self.dir, "--local", "--base-port", str(BASE)], check=True, stdout=subprocess.DEVNULL
            )
            with open(self.dir + "/cluster.toml", "a") as f:
                f.write("\n" + self.config)
            with open(self.dir + "/admin.token") as f:
                self.token = f.read().strip()
            return self.up()
        except BaseException:
            self.__exit__()
            raise

    def __exit__(self, *_):
        for p in self.procs.values():
            p.kill()
            p.wait()
        shutil.rmtree(self.top)

    def start(self, n, **env):
        with open("%s/%s.log" % (self.top, n), "a") as log:
            self.procs[n] = subprocess.Popen(
                [SF, "node", n, "--cluster", self.dir],
                stdout=log,
                stderr=log,
                env=dict(os.environ, SHORTFALL_JAVA_OPTS="-Xmx768m -Xms128m " + SMALL + self.java.get(n, ""), **env),
            )

    def up(self):
        for n in NODES:
            if n not in self.procs:
                self.start(n)
        for n in NODES:
            assert self.ready(n), n + " is not ready:\n" + self.log(n)
        return self

    def ready(self, n, seconds=60):
        end = time.time() + seconds
        while self.call("/readyz", node=n, timeout=2)[0] != 200:
            if time.time() > end:
                return False
            time.sleep(0.2)
        return True

    def stop(self, n, sig=signal.SIGTERM):
        p = self.procs.pop(n)
        p.send_signal(sig)
        p.wait()

    def data(self, n):
        return self.dir + "/data/" + n

    def port(self, n, kind="http"):
        return BASE + 4 * NODES.index(n) + ["peer", "client", "http", "fix"].index(kind)

    def number(self):
        self.count += 1
        return self.count

    def log(self, n):
        with open("%s/%s.log" % (self.top, n), errors="replace") as f:
            return f.read()

    def call(self, path, body=None, node="a1", timeout=15):
        try:
            c = http.client.HTTPConnection("127.0.0.1", self.port(node), timeout=timeout)
            c.request(
                "GET" if body is None else "POST",
                path,
                body if body is None or isinstance(body, bytes) else json.dumps(body),
                {"Authorization": "Bearer " + self.token},
            )
            r = c.getresponse()
            text = r.read().decode()
            c.close()
            return r.status, json.loads(text) if text[:1] in ("{", "[") else text
        except (OSError, http.client.HTTPException) as e:
            return 0, repr(e)

    def send(self, kind, *rows):
        """Rows that the product may take or refuse. Returns their outcomes."""
        code, reply = self.call("/v1/" + kind, list(rows))
        assert code in (200, 400, 422), (kind, code, reply)
        print("POST %s %s -> %d %s" % (kind, json.dumps(rows), code, reply.get("results", reply)))
        return [r["status"] for r in reply["results"]] if "results" in reply else ["refused"] * len(rows)

    def post(self, kind, *rows):
        """Rows that the case needs, which must all be saved."""
        code, reply = self.call("/v1/" + kind, list(rows))
        assert code == 200 and all(r["status"] == "saved" for r in reply["results"]), (kind, code, reply)

    def define(self, name, price, kind="stock", **terms):
        self.post("instruments", dict(instrument=name, kind=kind, price=str(price), feed="manual", **terms))

    def mark(self, name, price, when=None):
        self.post("marks", dict(instrument=name, price=str(price), time=when or iso()))

    def open(self, account, cash, as_of, *held):
        """held: (instrument, quantity), or for a future (instrument, quantity, price)."""
        self.post("accounts", dict(account=account, cash=str(cash), as_of=as_of))
        if held:
            self.post(
                "positions",
                *[dict(zip(("instrument", "quantity", "price"), h), account=account, as_of=as_of) for h in held]
            )

    def fill(self, account, name, quantity, price, when=None):
        self.post(
            "fills",
            dict(
                source="venue",
                sequence=self.number(),
                account=account,
                instrument=name,
                quantity=quantity,
                price=str(price),
                time=when or iso(),
            ),
        )

    def file(self, text):
        path = "%s/file%d.csv" % (self.top, self.number())
        with open(path, "w", encoding="utf-8", newline="") as f:
            f.write(text)
        return path

    def cli(self, *args, java=""):
        r = subprocess.run(
            [SF, *args],
            env=dict(os.environ, SHORTFALL_CLUSTER=self.dir, SHORTFALL_JAVA_OPTS=SMALL + java),
            capture_output=True,
            text=True,
            timeout=120,
        )
        text = (r.stdout + r.stderr).strip().replace(self.top + "/", "")
        print(
            "$ shortfall %s  (exit %d)\n    %s"
            % (" ".join(args).replace(self.top + "/", ""), r.returncode, text.replace("\n", "\n    "))
        )
        return r.returncode, text

    def load(self, kind, text, *options):
        return self.cli("load", kind, self.file(text), *options)

    def apply(self, positions, cash, *options):
        return self.cli(
            "reconcile", self.file(positions), "--cash", self.file(cash), "--apply", "--reason", "statement", *options
        )

    def see(self, account, node="c1"):
        time.sleep(0.2)
        code, d = self.call("/v1/accounts/%s/detail" % account, node=node)
        assert code == 200, (code, d)
        a = d.get("answer", d)
        held = {}
        for p in d["positions"]:
            held[p["instrument"]] = held.get(p["instrument"], 0) + D(str(p["quantity"]))
        seen = dict(
            equity=D(a["equity"]),
            requirement=D(a["requirement"]),
            shortfall=D(a["shortfall"]),
            stale=a["stale"],
            held={k: v for k, v in held.items() if v},
            flags=[r["reason"] for r in a["reasons"] if r["flag"] == "incomplete"],
        )
        print(
            "%s: equity %s, requirement %s, shortfall %s, holds %s, flags %s%s"
            % (
                account,
                seen["equity"],
                seen["requirement"],
                seen["shortfall"],
                {k: str(v) for k, v in seen["held"].items()},
                seen["flags"],
                ", stale" if a["stale"] else "",
            )
        )
        return seen


def wrong(seen, what, **right):
    """A sentence if a figure is not the right one and nothing flags it."""
    bad = ["%s %s for %s" % (k, seen[k], v) for k, v in right.items() if seen[k] != (v if k == "held" else D(str(v)))]
    return "%s: %s, with no flag" % (what, "; ".join(bad)) if bad and not seen["flags"] else None


def run(case, **options):
    """The case returns a list of sentences, or of None where nothing went wrong."""
    try:
        with Cluster(**options) as c:
            faults = [f for f in case(c) if f]
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    for fault in faults:
        print("FAULT: " + fault)
    if not faults:
        print("ok")
    sys.exit(1 if faults else 0)


def stamp(seconds=0):
    return (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=seconds)).strftime(
        "%Y%m%d-%H:%M:%S.%f"
    )[:-3]


class Venue:
    """A FIX 4.4 drop copy at a1. Give the cluster `config=Venue.CONFIG`."""

    CONFIG = '[[fix_sessions]]\nsource = "venue"\nsender_comp_id = "VENUE"\n'

    def __init__(self, c, number=1):
        self.number = number
        self.socket = socket.create_connection(("127.0.0.1", c.port("a1", "fix")))
        self.send("A", "98=0|108=30|554=%s|" % c.token)
        self.greeting = self.read("|35=A|")
        assert "|35=A|" in self.greeting, self.greeting

    def send(self, kind, body, sent=None, header="", number=None):
        if number is None:
            number = self.number
            self.number += 1
        text = (
            ("35=%s|49=VENUE|56=SHORTFALL|34=%d|52=%s|%s%s" % (kind, number, sent or stamp(), header, body))
            .replace("|", "\x01")
            .encode()
        )
        text = b"8=FIX.4.4\x019=%d\x01" % len(text) + text
        try:
            self.socket.sendall(text + b"10=%03d\x01" % (sum(text) % 256))
        except OSError:
            pass

    def fill(self, exec_id, account, instrument, quantity, price, **options):
        self.send(
            "8",
            "37=O1|17=%s|150=F|39=2|1=%s|%s54=1|32=%s|31=%s|151=0|14=%s|6=%s|75=%s|60=%s|"
            % (exec_id, account, instrument, quantity, price, quantity, price, day(0, "%Y%m%d"), stamp(-5)),
            **options
        )

    def read(self, wanted, seconds=4):
        got, end = "", time.time() + seconds
        while wanted not in got and time.time() < end:
            self.socket.settimeout(max(0.01, end - time.time()))
            try:
                data = self.socket.recv(65536)
            except TimeoutError:
                break
            except OSError:
                data = b""
            if not data:
                return got + "<closed>"
            got += data.decode("latin-1").replace("\x01", "|")
        return got

    def settle(self):
        """A TestRequest is answered once all before it is saved. Prints the types and texts of what came back."""
        self.send("1", "112=T%d|" % self.number)
        got = self.read("|112=T")
        print("the node sent", [f for f in got.split("|") if f.startswith(("35=", "58=", "7=", "16=", "<"))])
        return got
