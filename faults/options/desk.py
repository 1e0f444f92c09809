"""A loopback cluster and a back office's tools, for the scripts beside this file. Run them from the project's root.
BASE_PORT gives the first of 40 ports. Exit codes: 1 the bug shows, 0 the product does right, 2 the harness failed."""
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
BASE = int(os.environ.get("BASE_PORT", "22000"))
CONTROL = "--control" in sys.argv
SMALL = "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=3"
NOW = datetime.datetime.now(datetime.timezone.utc)


def day(ago):
    return (NOW - datetime.timedelta(days=ago)).strftime("%Y-%m-%d")


def at(ago, clock):
    return "%sT%s:00Z" % (day(ago), clock)


def iso(seconds=0):
    return (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=seconds)).strftime(
        "%Y-%m-%dT%H:%M:%S.%fZ"
    )


class Desk:
    def __init__(self, shards=1):
        self.nodes = [site + str(n + 1) for n in range(shards) for site in "abc"]
        self.top = tempfile.mkdtemp()
        self.dir = self.top + "/cluster"
        self.procs = {}
        self.files = 0

    def __enter__(self):
        for port in range(BASE, BASE + 4 * len(self.nodes)):
            with socket.socket() as s:
                s.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                s.bind(("127.0.0.1", port))
        nodes = ",".join(
            '{site="%s",shard=%s,host="127.0.0.1",peer_port=%d}' % (n[0], n[1], BASE + 4 * i)
            for i, n in enumerate(self.nodes)
        )
        with open(self.top + "/t.toml", "w") as f:
            f.write("nodes=[%s]\n" % nodes)
        subprocess.run(
            [SF, "init", self.dir, "--topology", self.top + "/t.toml"], check=True, stdout=subprocess.DEVNULL
        )
        with open(self.dir + "/cluster.toml") as f:
            text = f.read()
        with open(self.dir + "/cluster.toml", "w") as f:
            f.write(text.replace("tls = true", "tls = false"))
        with open(self.dir + "/admin.token") as f:
            self.token = f.read().strip()
        try:
            self.up()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for p in self.procs.values():
            p.kill()
            p.wait()
        shutil.rmtree(self.top)

    def up(self):
        for n in self.nodes:
            if n not in self.procs:
                with open("%s/%s.log" % (self.top, n), "a") as log:
                    self.procs[n] = subprocess.Popen(
                        [SF, "node", n, "--cluster", self.dir],
                        stdout=log,
                        stderr=log,
                        env=dict(os.environ, SHORTFALL_JAVA_OPTS="-Xmx768m -Xms128m " + SMALL),
                    )
        end = time.time() + 90
        for n in self.nodes:
            while self.call("/readyz", node=n, timeout=2)[0] != 200:
                assert time.time() < end, n + " is not ready"
                time.sleep(0.2)

    def stop(self, n, sig=signal.SIGTERM):
        p = self.procs.pop(n)
        p.send_signal(sig)
        p.wait()

    def call(self, path, body=None, node="a1", timeout=20):
        try:
            c = http.client.HTTPConnection("127.0.0.1", BASE + 4 * self.nodes.index(node) + 2, timeout=timeout)
            c.request(
                "GET" if body is None else "POST",
                path,
                None if body is None else json.dumps(body),
                {"Authorization": "Bearer " + self.token},
            )
            r = c.getresponse()
            text = r.read().decode()
            c.close()
            return r.status, json.loads(text) if text[:1] in ("{", "[") else text
        except (OSError, http.client.HTTPException) as e:
            return 0, repr(e)

    def post(self, kind, *rows):
        """Rows that the case needs, which must all be saved."""
        code, reply = self.call("/v1/" + kind, list(rows))
        assert code == 200 and all(r["status"] == "saved" for r in reply["results"]), (kind, code, reply)

    def open(self, account, cash, as_of, **held):
        self.post("accounts", dict(account=account, cash=str(cash), as_of=as_of, complete=not held))
        if held:
            self.post(
                "positions",
                *[dict(account=account, instrument=k, quantity=v, as_of=as_of, complete=True) for k, v in held.items()]
            )

    def stocks(self, time=None, **prices):
        """Stocks that are priced by hand, with a price of that time if one is given."""
        self.post(
            "instruments",
            *[
                dict(instrument=k, kind="stock", price=str(v), feed="manual", good_until="2099-01-01T00:00:00Z")
                for k, v in prices.items()
            ]
        )
        if time:
            self.post(
                "marks",
                *[
                    dict(instrument=k, price=str(v), time=time, good_until="2099-01-01T00:00:00Z")
                    for k, v in prices.items()
                ]
            )

    def file(self, text):
        self.files += 1
        path = "%s/file%d.csv" % (self.top, self.files)
        with open(path, "w", encoding="utf-8", newline="") as f:
            f.write(text)
        return path

    def cli(self, *args):
        r = subprocess.run(
            [SF, *args],
            env=dict(os.environ, SHORTFALL_CLUSTER=self.dir, SHORTFALL_JAVA_OPTS=SMALL),
            capture_output=True,
            text=True,
            timeout=150,
        )
        text = (r.stdout + r.stderr).strip().replace(self.top + "/", "")
        print(
            "$ shortfall %s  (exit %d)\n    %s"
            % (" ".join(args).replace(self.top + "/", ""), r.returncode, text.replace("\n", "\n    "))
        )
        return r.returncode, text

    def load(self, kind, text, *options):
        return self.cli("load", kind, self.file(text), *options)

    def must(self, kind, text, *options):
        code, out = self.load(kind, text, *options)
        assert code == 0, out

    def reconcile(self, positions, cash, as_of, *options):
        return self.cli(
            "reconcile",
            self.file(positions),
            *(["--cash", self.file(cash)] if cash else []),
            *(["--as-of", as_of] if as_of else []),
            *options
        )

    def apply(self, positions, cash, as_of, *options):
        return self.reconcile(positions, cash, as_of, "--apply", "--reason", "statement", *options)

    def see(self, account):
        """The account's figures, its net holdings, and why it is incomplete."""
        time.sleep(0.2)
        code, d = self.call("/v1/accounts/%s/detail" % account)
        assert code == 200, (code, d)
        a = d.get("answer", d)
        held = {}
        for p in d["positions"]:
            held[p["instrument"]] = held.get(p["instrument"], 0) + D(str(p["quantity"]))
        seen = dict(
            equity=D(a["equity"]),
            requirement=D(a["requirement"]),
            shortfall=D(a["shortfall"]),
            held={k: v for k, v in held.items() if v},
            flags=[r["reason"] for r in a["reasons"] if r["flag"] == "incomplete"],
            stale=a["stale"],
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


def run(case, shards=1):
    """The case returns what went wrong: a list of sentences, empty if nothing did."""
    try:
        with Desk(shards) as desk:
            faults = [f for f in case(desk) if f]
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    for fault in faults:
        print("FAULT: " + fault)
    if not faults:
        print("ok")
    sys.exit(1 if faults else 0)


def wrong(seen, equity, what, held=None):
    """A sentence if the figures are wrong and nothing flags them."""
    if seen["flags"] or (seen["equity"] == D(str(equity)) and (held is None or seen["held"] == held)):
        return None
    return "%s: equity %s%s with no flag; right is %s%s" % (
        what,
        seen["equity"],
        "" if held is None else " and %s" % {k: str(v) for k, v in seen["held"].items()},
        equity,
        "" if held is None else " and %s" % held,
    )
