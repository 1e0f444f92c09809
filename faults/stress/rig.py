"""A three-node loopback cluster for the scripts beside this file. Run them from the project's root. BASE_PORT gives the first of 40 ports."""
import datetime
import http.client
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

SF = os.path.abspath(os.environ.get("SHORTFALL", "bin/shortfall"))
BASE = int(os.environ.get("BASE_PORT", "11400"))
NODES = ["a1", "b1", "c1"]
CONTROL = "--control" in sys.argv


def iso(seconds=0):
    return (
        (datetime.datetime.now(datetime.timezone.utc) + datetime.timedelta(seconds=seconds))
        .isoformat()
        .replace("+00:00", "Z")
    )


def run(main):
    """main returns a list of faults. Exits 1 if there are any, 0 if none, and 2 if the harness failed."""
    try:
        faults = main()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    for f in faults:
        print("FAULT:", f)
    if not faults:
        print("ok")
    sys.exit(1 if faults else 0)


class Cluster:
    def __init__(self, extra="", heap="512m", tls=False, topology=""):
        for port in range(BASE, BASE + 12):
            with socket.socket() as s:
                s.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                s.bind(("127.0.0.1", port))
        self.top = tempfile.mkdtemp()
        self.dir = self.top + "/cluster"
        self.procs = {}
        self.heap = heap
        self.tls = None
        nodes = ",".join(
            '{site="%s",host="127.0.0.1",peer_port=%d}' % (n[0], BASE + 4 * i) for i, n in enumerate(NODES)
        )
        open(self.top + "/t.toml", "w").write("nodes=[%s]\n%s\n" % (nodes, topology))
        subprocess.run(
            [SF, "init", self.dir, "--topology", self.top + "/t.toml"], check=True, stdout=subprocess.DEVNULL
        )
        text = open(self.dir + "/cluster.toml").read()
        if tls:
            self.tls = ssl.create_default_context(cafile=self.dir + "/tls/ca.crt")
        else:
            text = text.replace("tls = true", "tls = false")
        open(self.dir + "/cluster.toml", "w").write(text + "\n" + extra)
        self.token = open(self.dir + "/admin.token").read().strip()

    def __enter__(self):
        try:
            return self.up()
        except BaseException:
            self.__exit__()
            raise

    def __exit__(self, *_):
        for p in self.procs.values():
            p.kill()
            p.wait()
        if os.environ.get("KEEP"):
            print("kept", self.top)
        else:
            shutil.rmtree(self.top)

    def start(self, n):
        env = dict(
            os.environ,
            SHORTFALL_JAVA_OPTS="-Xmx%s -Xms128m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=3"
            % (self.heap if isinstance(self.heap, str) else self.heap[n]),
        )
        log = open(self.top + "/" + n + ".log", "a")
        self.procs[n] = subprocess.Popen([SF, "node", n, "--cluster", self.dir], env=env, stdout=log, stderr=log)

    def up(self):
        for n in NODES:
            if n not in self.procs:
                self.start(n)
        for n in NODES:
            assert self.ready(n), n + " is not ready:\n" + self.log(n)[-3000:]
        return self

    def stop(self, n, sig=signal.SIGKILL):
        p = self.procs.pop(n)
        p.send_signal(sig)
        p.wait()

    def dead(self):
        return [n for n, p in self.procs.items() if p.poll() is not None]

    def restart_all(self, seconds=30, sig=signal.SIGKILL):
        """Returns the nodes that are not ready after a restart of all three."""
        for n in NODES:
            self.stop(n, sig)
        for n in NODES:
            self.start(n)
        end = time.time() + seconds
        return [n for n in NODES if not self.ready(n, max(1, end - time.time()))]

    def log(self, n):
        return open(self.top + "/" + n + ".log", errors="replace").read()

    def errors(self, n):
        return [l[:240] for l in self.log(n).splitlines() if "ERROR" in l or "Exception" in l or "Error" in l]

    def port(self, n, kind="http"):
        return BASE + 4 * NODES.index(n) + ["peer", "client", "http", "fix"].index(kind)

    def call(self, path, body=None, n="a1", timeout=8, token=None, method=None):
        try:
            c = (
                http.client.HTTPSConnection("127.0.0.1", self.port(n), timeout=timeout, context=self.tls)
                if self.tls
                else http.client.HTTPConnection("127.0.0.1", self.port(n), timeout=timeout)
            )
            c.request(
                method or ("GET" if body is None else "POST"),
                path,
                body if body is None or isinstance(body, (str, bytes)) else json.dumps(body),
                {"Authorization": "Bearer " + (token or self.token)},
            )
            r = c.getresponse()
            text = r.read().decode()
            c.close()
            return r.status, json.loads(text) if text and text[0] in "{[" else text
        except (OSError, http.client.HTTPException) as e:
            return 0, repr(e)

    def ready(self, n, seconds=60):
        end = time.time() + seconds
        while time.time() < end and self.procs[n].poll() is None:
            if self.call("/readyz", n=n, timeout=2)[0] == 200:
                return True
            time.sleep(0.1)
        return False

    def post(self, kind, *rows, **options):
        for _ in range(5):
            code, reply = self.call("/v1/" + kind, list(rows), **options)
            if code != 503:
                break
            time.sleep(0.3)
        assert code == 200, (kind, code, reply)
        return reply

    def cli(self, *args, token=None, timeout=60):
        env = dict(
            os.environ,
            SHORTFALL_CLUSTER=self.dir,
            SHORTFALL_JAVA_OPTS="-Xmx512m -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=3",
        )
        if token:
            env["SHORTFALL_TOKEN"] = token
        r = subprocess.run([SF, *args], env=env, capture_output=True, text=True, errors="replace", timeout=timeout)
        return r.returncode, (r.stdout + r.stderr).strip()

    def book(self):
        self.post("instruments", dict(instrument="ELM", kind="stock", price="100"))
        self.post("accounts", dict(account="A", cash="1000", complete=True))

    def fill(self, sequence, source="v", quantity=1, **options):
        return self.call(
            "/v1/fills",
            [
                dict(
                    source=source,
                    sequence=sequence,
                    account="A",
                    instrument="ELM",
                    quantity=quantity,
                    price="100",
                    time=iso(),
                )
            ],
            **options,
        )

    def saves(self, sequence, seconds, **options):
        """Sends one fill until it is acknowledged or the time is up, and returns the last reply."""
        end = time.time() + seconds
        while (reply := self.fill(sequence, **options))[0] != 200 and time.time() < end:
            time.sleep(0.3)
        return reply

    def held(self):
        code, d = self.call("/v1/accounts/A/detail")
        assert code == 200, d
        return sum(int(p["quantity"]) for p in d["positions"]), d["incomplete"]
