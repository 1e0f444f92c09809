"""A loopback cluster of unchanged nodes for the scripts in this folder. Run them from the project's root; BASE_PORT is the first port."""
import json, os, re, shutil, signal, subprocess, sys, tempfile, time, traceback, urllib.error, urllib.request
from datetime import datetime, timezone
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, "python/src")
CONTROL = "--control" in sys.argv
ENV = dict(
    os.environ, SHORTFALL_NO_BUILD="1", SHORTFALL_JAVA_OPTS="-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4 -Xmx1g"
)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
sys.excepthook = lambda *e: (traceback.print_exception(*e), os._exit(2))
utc = lambda: datetime.now(timezone.utc)


def until(check, seconds, what):
    end = time.time() + seconds
    while not (value := check()):
        if time.time() > end:
            raise TimeoutError(what)
        time.sleep(0.05)
    return value


class Cluster:
    def __init__(self, shards=1, before_start=None, slow_disks=False):
        self.slow_disks = slow_disks
        self.shards, self.before_start, self.procs, self.port = (
            shards,
            before_start,
            {},
            int(os.environ.get("BASE_PORT", 7400)),
        )
        self.names = [f"{s}{n}" for n in range(1, shards + 1) for s in "abc"]
        self.base = {n: self.port + 4 * i for i, n in enumerate(self.names)}
        self.urls = [self.url(n) for n in self.names[:3]]

    def __enter__(self):
        self.scratch = Path(tempfile.mkdtemp())
        self.dir = self.scratch / "cluster"
        try:
            subprocess.run(
                [
                    "bin/shortfall",
                    "init",
                    self.dir,
                    "--local",
                    "--shards",
                    str(self.shards),
                    "--base-port",
                    str(self.port),
                ],
                env=ENV,
                check=True,
                capture_output=True,
            )
            self.secret = (self.dir / "admin.token").read_text().strip()
            if self.slow_disks:
                subprocess.run(
                    [
                        "gcc",
                        "-shared",
                        "-fPIC",
                        "-O1",
                        "-o",
                        self.scratch / "shim.so",
                        Path(__file__).parent / "slowdisk.c",
                    ],
                    check=True,
                )
            self.before_start and self.before_start(self)
            for n in self.names:
                self.start(n)
            self.ready()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for n in list(self.procs):
            self.kill(n)
        shutil.rmtree(self.scratch)

    def url(self, name):
        return f"http://127.0.0.1:{self.base[name] + 2}"

    def start(self, name):
        env = (
            dict(ENV, LD_PRELOAD=str(self.scratch / "shim.so"), SHIM_DIR=str(self.scratch / name))
            if self.slow_disks
            else ENV
        )
        (self.scratch / name).mkdir(exist_ok=True)
        with (self.scratch / f"{name}.log").open("a") as log:
            self.procs[name] = subprocess.Popen(
                ["bin/shortfall", "node", name, "--cluster", self.dir], env=env, stdout=log, stderr=log
            )

    def kill(self, name):
        p = self.procs.pop(name)
        p.kill()
        p.wait()

    def hang_syncs(self, name, hang=True):
        (self.scratch / name / "sync").write_text("-1 /data/" if hang else "")

    def leader(self):
        return until(
            lambda: next(
                (
                    n
                    for n in self.procs
                    if re.search(r"^shortfall_leader(\{.*\})? 1", str(self.call(n, "/metrics", timeout=1)[1]), re.M)
                ),
                None,
            ),
            30,
            "no leader",
        )

    def ready(self):
        for n in self.procs:
            until(lambda: self.call(n, "/readyz")[0] == 200, 100, f"{n} is not ready")

    def log(self, name):
        return (self.scratch / f"{name}.log").read_text()

    def cli(self, *words):
        return subprocess.run(
            ["bin/shortfall", *map(str, words)],
            env=dict(ENV, SHORTFALL_CLUSTER=str(self.dir)),
            capture_output=True,
            text=True,
        )

    def call(self, name, path, body=None, timeout=8, secret=None, method=None):
        request = urllib.request.Request(
            self.url(name) + path,
            None if body is None else json.dumps(body).encode(),
            {"Authorization": "Bearer " + (secret or self.secret)},
            method=method,
        )
        try:
            reply = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=timeout)
        except urllib.error.HTTPError as e:
            reply = e
        except OSError as e:
            return 0, repr(e)
        text = reply.read().decode()
        return reply.status, json.loads(text) if text[:1] == "{" else text

    def post(self, kind, rows, name="a1"):
        status, reply = until(lambda: (r := self.call(name, "/v1/" + kind, rows))[0] not in (0, 503) and r, 60, kind)
        assert status == 200, (kind, status, reply)
        return reply
