"""A loopback cluster with TLS, in which every node and witness has a cluster folder of its own, as on real hosts.
Run the scripts from the project's root. BASE_PORT gives the first of 100 ports,
and KEEP=1 keeps the temporary folder. A script exits with 1 while its bug exists, 0 when the product does right,
and 2 when the harness failed."""
import csv
import datetime
import http.client
import io
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
import traceback

SF = os.path.abspath("bin/shortfall")
BASE = int(os.environ.get("BASE_PORT", "17000"))
CONTROL = "--control" in sys.argv
SMALL = "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=3"
FOREVER = "2099-01-01T00:00:00Z"


def iso(seconds=0):
    now = datetime.datetime.now(datetime.timezone.utc)
    return (now + datetime.timedelta(seconds=seconds)).isoformat().replace("+00:00", "Z")


def today(days=0):
    return iso(days * 86400)[:10]


def say(*words):
    print(time.strftime("%H:%M:%S"), *words, flush=True)


def run(case):
    """The case returns whether the product is at fault, and a sentence."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        faulty, text = case()
    except BaseException:
        traceback.print_exc()
        print("HARNESS FAILED")
        sys.exit(2)
    print(("FAULT: " if faulty else "ok: ") + text)
    sys.exit(1 if faulty else 0)


def until(test, seconds, step=0.2):
    end = time.time() + seconds
    while True:
        value = test()
        if value or time.time() > end:
            return value
        time.sleep(step)


def shard(number):
    return [site + str(number) for site in "abc"]


def witnesses(*nodes):
    return [n + w for n in nodes for w in ("-w1", "-w2")]


def site(*nodes):
    return list(nodes) + witnesses(*nodes)


def tally(reply):
    counts = {}
    for r in reply["results"]:
        key = r["status"] + (": " + r["reason"][:120] if r.get("reason") else "")
        counts[key] = counts.get(key, 0) + 1
    return counts


def fills(first, count, account="A", source="v", instrument="ELM", quantity=1, price="100"):
    now = iso()
    return [
        dict(
            source=source,
            sequence=first + i,
            account=account,
            instrument=instrument,
            quantity=quantity,
            price=price,
            time=now,
        )
        for i in range(count)
    ]


class Cluster:
    """self.dir is the administrator's folder, and self.host(NAME) that of a voter's host."""

    def __init__(self, shards=1, nine=False, extra="", launcher=SF, java=""):
        for port in range(BASE, BASE + 100):
            with socket.socket() as s:
                s.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                s.bind(("127.0.0.1", port))
        self.top = tempfile.mkdtemp()
        self.dir = self.top + "/admin"
        self.procs, self.others = {}, []
        self.launcher, self.shards, self.nine, self.java = launcher, shards, nine, java
        self.extra = extra.replace("TOP", self.top)
        self.token = ""
        self.must("init", self.dir, "--topology", self.topology())
        self.token = open(self.dir + "/admin.token").read().strip()
        self.tls = ssl.create_default_context(cafile=self.dir + "/tls/ca.crt")
        self.tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        for n in self.voters():
            self.install(n, self.dir + "/data/" + n)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for p in [*self.procs.values(), *self.others]:
            p.kill()
            p.wait()
        if os.environ.get("KEEP"):
            print("kept", self.top)
        else:
            shutil.rmtree(self.top, ignore_errors=True)

    def nodes(self):
        return [n for s in range(1, self.shards + 1) for n in shard(s)]

    def voters(self):
        return self.nodes() + (witnesses(*self.nodes()) if self.nine else [])

    def port(self, n, kind="http"):
        first = BASE + 6 * (3 * (int(n[1]) - 1) + "abc".index(n[0]))
        return first + (3 + int(n[-1]) if "-w" in n else ["peer", "client", "http", "fix"].index(kind))

    def topology(self):
        ports = lambda n: ",".join("%s_port=%d" % (k, self.port(n, k)) for k in ("peer", "client", "http", "fix"))
        text = "nodes=[%s]\n" % ",".join('{site="%s",host="127.0.0.1",%s}' % (n[0], ports(n)) for n in self.nodes())
        if self.nine:
            text += "witnesses=[%s]\n" % ",".join(
                '{site="%s",host="127.0.0.1",peer_port=%d}' % (w[0], self.port(w)) for w in witnesses(*self.nodes())
            )
        open(self.top + "/topology.toml", "w").write(text + self.extra + "\n")
        return self.top + "/topology.toml"

    def host(self, n):
        return self.top + "/host-" + n

    def data(self, n):
        return self.host(n) + "/data/" + n

    def install(self, n, data=None):
        """A new machine gets the files that the manual lists, and a copy of a data folder if one is given."""
        shutil.rmtree(self.host(n), ignore_errors=True)
        names = ["cluster.toml", "tls/ca.crt", "tls/nodes/%s.crt" % n, "tls/nodes/%s.key" % n, "jvm/%s.options" % n]
        if "-w" not in n:
            names.append("node.token" if os.path.exists(self.dir + "/node.token") else "admin.token")
        for name in names:
            os.makedirs(os.path.dirname(self.host(n) + "/" + name), exist_ok=True)
            shutil.copy(self.dir + "/" + name, self.host(n) + "/" + name)
        if data:
            shutil.copytree(data, self.data(n))

    def replace(self, n, data=None):
        """A machine that replaces another gets the folder that `replace` writes, and a backup if one is given."""
        shutil.rmtree(self.host(n), ignore_errors=True)
        subprocess.run([self.launcher, "replace", n, self.host(n)], env=self.env(), check=True, capture_output=True)
        if data:
            shutil.copytree(data, self.data(n))

    def hand_out(self, *nodes, name="cluster.toml"):
        for n in nodes:
            shutil.copy(self.dir + "/" + name, self.host(n) + "/new")
            os.rename(self.host(n) + "/new", self.host(n) + "/" + name)

    def env(self, java=""):
        env = dict(
            os.environ, SHORTFALL_NO_BUILD="1", SHORTFALL_CLUSTER=self.dir, SHORTFALL_JAVA_OPTS=SMALL + " " + java
        )
        return dict(env, SHORTFALL_TOKEN=self.token) if self.token else env

    def start(self, *nodes, launcher=None, options=()):
        for n in nodes:
            log = open(self.top + "/" + n + ".log", "a")
            env = self.env("-Xmx1g -Xms128m " + self.java)
            del env["SHORTFALL_TOKEN"]
            self.procs[n] = subprocess.Popen(
                [launcher or self.launcher, "node", n, "--cluster", self.host(n), *options],
                env=env,
                stdout=log,
                stderr=log,
            )

    def up(self, nodes=None, seconds=60, launcher=None):
        nodes = nodes or self.voters()
        self.start(*[n for n in nodes if n not in self.procs], launcher=launcher)
        for n in nodes:
            if "-w" not in n:
                assert self.ready(n, seconds), "%s is not ready: %s\n%s" % (
                    n,
                    self.call(n, "/readyz"),
                    self.log(n)[-3000:],
                )
        return self

    def stop(self, *nodes, sig=signal.SIGTERM):
        stopping = [self.procs.pop(n) for n in nodes if n in self.procs]
        for p in stopping:
            p.send_signal(sig)
        for p in stopping:
            p.wait()

    def kill(self, *nodes):
        self.stop(*nodes, sig=signal.SIGKILL)

    def log(self, n):
        return open(self.top + "/" + n + ".log", errors="replace").read()

    def call(self, n, path, body=None, timeout=15, method=None, token=None):
        try:
            c = http.client.HTTPSConnection("127.0.0.1", self.port(n), timeout=timeout, context=self.tls)
            raw = body if body is None or isinstance(body, bytes) else json.dumps(body)
            c.request(
                method or ("GET" if body is None else "POST"),
                path,
                raw,
                {"Authorization": "Bearer " + (token or self.token)},
            )
            r = c.getresponse()
            text = r.read().decode()
            c.close()
            return r.status, json.loads(text) if text and text[0] in "{[" else text
        except (OSError, http.client.HTTPException) as e:
            return 0, repr(e)

    def ready(self, n, seconds=40):
        return until(lambda: self.call(n, "/readyz", timeout=2)[0] == 200, seconds)

    def alive(self, *nodes):
        for n in nodes:
            test = (
                (lambda: "as a witness" in self.log(n)) if "-w" in n else (lambda: self.call(n, "/healthz")[0] == 200)
            )
            assert until(test, 40), self.log(n)

    def metrics(self, n):
        code, text = self.call(n, "/metrics", timeout=3)
        lines = [l for l in text.splitlines() if l[:1] != "#"] if code == 200 else []
        return {l.split("{")[0].split()[0][10:]: float(l.split()[-1]) for l in lines}

    def leader(self, number=1):
        return next((n for n in shard(number) if n in self.procs and self.metrics(n).get("leader")), None)

    def post(self, kind, rows, n="a1", accept=(200,)):
        """Sends again after a 503, as the manual says."""
        for _ in range(30):
            code, reply = self.call(n, "/v1/" + kind, rows)
            if code not in (0, 503):
                break
            time.sleep(0.3)
        assert code in accept, (kind, code, str(reply)[:900])
        return reply

    def get(self, path, n="a1"):
        for _ in range(30):
            code, reply = self.call(n, path)
            if code not in (0, 503):
                break
            time.sleep(0.3)
        assert code == 200, (path, code, reply)
        return reply

    def book(self, accounts=("A",), cash="1000000"):
        self.post("instruments", [dict(instrument="ELM", kind="stock", price="100", feed="manual", good_until=FOREVER)])
        self.post("accounts", [dict(account=a, cash=cash, complete=True) for a in accounts])

    def cli(self, *args, timeout=90, launcher=None, stdin=None):
        r = subprocess.run(
            [launcher or self.launcher, *args],
            env=self.env(),
            capture_output=True,
            text=True,
            errors="replace",
            timeout=timeout,
            input=stdin,
        )
        return r.returncode, (r.stdout + r.stderr).strip()

    def must(self, *args, **more):
        code, text = self.cli(*args, **more)
        assert code == 0, (args, text)
        return text

    def status(self):
        return self.cli("status")[1]

    def recompute(self, *args, launcher=None):
        code, text = self.cli("recompute", *args, launcher=launcher)
        return {r["account"]: r for r in csv.DictReader(io.StringIO(text))} if code == 0 else text

    def answer(self, account, n="a1"):
        a = self.get("/v1/accounts/" + account, n)
        a["flags"] = [r["reason"] for r in a.get("reasons", [])]
        return a

    def held(self, account, n="a1", instrument="ELM"):
        positions = self.get("/v1/accounts/%s/detail" % account, n)["positions"]
        return sum(float(p["quantity"]) for p in positions if p["instrument"] == instrument)

    def backup(self, n, name="backup"):
        self.must("backup", n, self.top + "/" + name, "--cluster", self.host(n))
        return self.top + "/" + name

    def attest(self, n):
        return self.cli("attest", n, "--reason", "the runbook says so", "--cluster", self.host(n))

    def add_witnesses(self):
        """Step 1 of the conversion, in the administrator's folder. No node has ever run there."""
        self.nine = True
        return self.must("add-witnesses", "--topology", self.topology())

    def seed(self, n, with_high_water=False):
        """Steps 2 to 4 for one stopped node."""
        self.hand_out(n)
        text = self.must("seed-witnesses", n, "--cluster", self.host(n))
        for w in witnesses(n):
            self.install(w)
            os.makedirs(self.host(w) + "/data")
            shutil.move(self.host(n) + "/data/" + w, self.data(w))
            if with_high_water and os.path.exists("%s/%s.high-water" % (self.host(n), w)):
                shutil.move("%s/%s.high-water" % (self.host(n), w), self.host(w))
        return text

    def reshard(self, shards):
        """The steps for real hosts. On loopback the command waits for the nodes to switch, so it is ended once it has written its files."""
        before, old = open(self.dir + "/cluster.toml").read(), self.voters()
        self.shards = shards
        p = subprocess.Popen(
            [self.launcher, "reshard", "--shards", str(shards), "--topology", self.topology()],
            env=self.env(),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        self.others.append(p)
        until(lambda: open(self.dir + "/cluster.toml").read() != before or p.poll() is not None, 30)
        p.kill()
        assert open(self.dir + "/cluster.toml").read() != before, p.communicate()[0]
        new = [n for n in self.voters() if n not in old]
        for n in new:
            self.install(n, self.dir + "/data/" + n)
        return old, new

    def recover(self, number, backup, n=None):
        """All three sites of a shard are lost. These are the runbook's steps up to the attestations."""
        n = n or "a%d" % number
        self.kill(*shard(number))
        for each in shard(number):
            self.replace(each, backup if each == n else None)
        self.start(*shard(number))
        self.alive(*shard(number))
        time.sleep(1)
        for each in (n, next(o for o in shard(number) if o != n)):
            code, text = self.attest(each)
            assert code == 0, text
        self.up()

    def one_in_each_shard(self, cash, prefix="A"):
        names = [prefix + str(i) for i in range(12)]
        opened = ago(29)
        self.post("accounts", [dict(account=a, cash=cash, complete=True, as_of=opened) for a in names])
        return [next(a for a in names if self.answer(a)["shard"] == s) for s in range(1, self.shards + 1)]

    def show(self, when, account):
        """Waits out a passing staleness, and returns the answer."""
        until(lambda: not self.answer(account)["stale"], 5)
        a = self.answer(account)
        say(
            when,
            {
                k: a[k]
                for k in (
                    "account",
                    "shard",
                    "equity",
                    "requirement",
                    "shortfall",
                    "stale",
                    "incomplete",
                    "overridden",
                    "flags",
                )
            },
        )
        return a


def ago(days):
    return iso(-days * 86400)


def stock(name, price="100", **more):
    return dict(
        instrument=name, kind="stock", price=price, feed="manual", good_until=FOREVER, stated_at=ago(30), **more
    )


def unflagged(answer):
    return not answer["stale"] and not answer["incomplete"]
