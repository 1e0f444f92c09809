"""Venue.py's cluster and venue, with TLS if asked, and with disks that can be made to look full (shim.c)."""
import asyncio
import json
import os
import re
import socket
import ssl
import subprocess
import tempfile
import threading
import tomllib
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path
from venue import BASE, Cluster, JAVA, LAUNCHER, Venue, stamp, until

HERE = Path(__file__).resolve().parent


class TlsLink:
    """A TLS connection that one thread may read while others write."""

    def __init__(self, link, context, server=False):
        self.link, self.incoming, self.outgoing = link, ssl.MemoryBIO(), ssl.MemoryBIO()
        self.state, self.writing = threading.Lock(), threading.Lock()
        self.tls = context.wrap_bio(self.incoming, self.outgoing, server, None if server else "127.0.0.1")
        link.settimeout(10)
        while True:
            try:
                self.tls.do_handshake()
                break
            except ssl.SSLWantReadError:
                link.sendall(self.outgoing.read())
                if not (data := link.recv(65536)):
                    raise ConnectionError("closed in the handshake")
                self.incoming.write(data)
        link.sendall(self.outgoing.read())
        link.settimeout(None)

    def sendall(self, data):
        with self.writing:
            with self.state:
                self.tls.write(data)
                data = self.outgoing.read()
            self.link.sendall(data)

    def recv(self, size):
        while True:
            with self.state:
                try:
                    return self.tls.read(size)
                except ssl.SSLWantReadError:
                    pass
            if not (data := self.link.recv(65536)):
                return b""
            with self.state:
                self.incoming.write(data)

    def shutdown(self, how):
        self.link.shutdown(how)

    def close(self):
        self.link.close()


class Site(Cluster):
    def __init__(self, *more, tls=False, shim=False, **named):
        super().__init__(*more, **named)
        self.tls, self.shim, self.others = tls, shim, []

    def __enter__(self):
        for port in range(BASE, BASE + 40):
            with socket.socket() as probe:
                probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                probe.bind(("127.0.0.1", port))
        self.scratch, self.nodes = Path(tempfile.mkdtemp()), {}
        self.folder = self.scratch / "cluster"
        try:
            nodes = ",".join(
                f'{{site="{"abc"[i % 3]}",host="127.0.0.1",peer_port={BASE + 4 * i}}}' for i in range(3 * self.shards)
            )
            (self.scratch / "t.toml").write_text(f"nodes=[{nodes}]\n")
            subprocess.run(
                [LAUNCHER, "init", self.folder, "--topology", self.scratch / "t.toml"], check=True, capture_output=True
            )
            settings = self.folder / "cluster.toml"
            text = settings.read_text()
            assert "tls = true" in text
            text = text if self.tls else text.replace("tls = true", "tls = false")
            for sender, more in self.sessions.items():
                source = "" if "source =" in more else 'source = "venue"\n'
                stated = "".join(f"{key} = {value}\n" for key, value in (("resends", "true"), ("hours", '"none"')) if f"{key} =" not in more)
                text += f'\n[[fix_sessions]]\n{source}sender_comp_id = "{sender}"\n{stated}{more}\n'
            settings.write_text(text)
            self.nodes = {n["name"]: n for n in tomllib.loads(text)["nodes"]}
            self.secret = (self.folder / "admin.token").read_text().strip()
            self.trust = ssl.create_default_context(cafile=self.folder / "tls/ca.crt")
            self.open = urllib.request.build_opener(
                urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.trust)
            ).open
            if self.shim:
                subprocess.run(
                    [
                        "gcc",
                        "-shared",
                        "-fPIC",
                        "-O1",
                        "-o",
                        self.scratch / "shim.so",
                        HERE / "shim.c",
                        "-ldl",
                        "-lpthread",
                    ],
                    check=True,
                )
            self.prepare()
            for name in self.nodes:
                self.start(name)
            for name in self.nodes:
                self.ready(name)
            self.post(
                "instruments",
                *[dict(instrument=name, kind="stock", price="50", feed="manual") for name in ("IBM", "MSFT")],
            )
            self.accounts(*self.names)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.others:
            process.kill()
            process.wait()
        super().__exit__()

    def prepare(self):
        """The venue's own certificate, for a session that is dialled."""
        if any("venue.crt" in more for more in self.sessions.values()):
            subprocess.run(
                [
                    "openssl",
                    "req",
                    "-x509",
                    "-newkey",
                    "rsa:2048",
                    "-nodes",
                    "-keyout",
                    "venue.key",
                    "-out",
                    "venue.crt",
                    "-days",
                    "2",
                    "-subj",
                    "/CN=venue",
                    "-addext",
                    "subjectAltName=IP:127.0.0.1",
                ],
                cwd=self.folder,
                check=True,
                capture_output=True,
            )

    def start(self, name):
        env = {**os.environ, "SHORTFALL_JAVA_OPTS": JAVA + " " + os.environ.get("SHORTFALL_JAVA_OPTS", "")}
        if self.shim:
            (self.scratch / name).mkdir(exist_ok=True)
            env.update(LD_PRELOAD=str(self.scratch / "shim.so"), SHIM_DIR=str(self.scratch / name))
        with (self.scratch / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                [LAUNCHER, "node", name, "--cluster", self.folder], stdout=log, stderr=log, env=env
            )

    def fill_disks(self, full=True, nodes=None):
        for name in nodes or self.nodes:
            path = self.scratch / name / "free"
            path.write_text(str(150 << 20)) if full else path.unlink()
        if full:
            assert until(
                lambda: re.search(
                    r"(?m)^shortfall_refusing_inputs\S* 1", self.call("/metrics", node=(nodes or ["a1"])[0])[1]
                ),
                15,
            )

    def call(self, path, body=None, node="c1"):
        request = urllib.request.Request(
            f"http{'s' * self.tls}://127.0.0.1:{self.port(node, 'http')}{path}",
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {self.secret}"},
        )
        try:
            with self.open(request, timeout=6) as reply:
                return reply.status, reply.read().decode()
        except urllib.error.HTTPError as e:
            return e.code, e.read().decode()
        except OSError as e:
            return 0, str(e)

    def tool(self, name):
        return (
            subprocess.run([LAUNCHER.with_name("java-home")], capture_output=True, text=True, check=True).stdout.strip()
            + "/bin/"
            + name
        )

    def threads(self, node="a1"):
        """A thread dump, only to show the cause."""
        return subprocess.run(
            [self.tool("jstack"), str(self.processes[node].pid)], capture_output=True, text=True
        ).stdout


class Caller(Venue):
    """A venue that speaks TLS if its cluster does."""

    def log_on(self, node="a1", reset=False, heartbeat=30, wait=True):
        link = socket.create_connection(("127.0.0.1", self.cluster.port(node, "fix")))
        link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if self.cluster.tls:
            link = TlsLink(link, self.cluster.trust)
        count = len(self.heard)
        with self.lock:
            if reset:
                self.new_numbering()
            self.socket, self.silent = link, False
            self.send(f"98=0|108={heartbeat}|{'141=Y|' * reset}554={self.password}|", "A")
        threading.Thread(target=self.read, args=(link,), daemon=True).start()
        assert not wait or until(lambda: any(m["35"] == "A" for m in self.heard[count:]), 10), "no Logon came back"
        return self

    def burst(self, bodies, kind="8"):
        """Sends them as fast as the node takes them, on a thread of its own."""

        def send():
            for start in range(0, len(bodies), 200):
                with self.lock:
                    data = []
                    for body in bodies[start : start + 200]:
                        self.kept[self.next] = (kind, body, stamp())
                        data.append(self.encode(kind, body, self.next))
                        self.next += 1
                    self.write(b"".join(data))

        thread = threading.Thread(target=send, daemon=True)
        thread.start()
        return thread


def tunnel(port, target, inward=None, onward=None):
    """Adds or takes off TLS, as stunnel does."""

    async def carry(reader, writer):
        try:
            while data := await reader.read(65536):
                writer.write(data)
                await writer.drain()
        except OSError:
            pass
        writer.close()

    async def serve(reader, writer):
        try:
            far = await asyncio.open_connection("127.0.0.1", target, ssl=onward)
        except OSError:
            return writer.close()
        await asyncio.gather(carry(reader, far[1]), carry(far[0], writer))

    async def listen():
        await (await asyncio.start_server(serve, "127.0.0.1", port, ssl=inward)).serve_forever()

    threading.Thread(target=asyncio.run, args=(listen(),), daemon=True).start()
    return port


class Engine:
    """A venue that runs QuickFIX/J itself (Engine.java). With no `nodes` it accepts, on port BASE + 27."""

    def __init__(self, cluster, nodes=(), tls=False, version="4.4", **more):
        settings = dict(
            BeginString="FIX." + version,
            SenderCompID="VENUE",
            TargetCompID="SHORTFALL",
            NonStopSession="Y",
            UseDataDictionary="N",
        )
        if nodes:
            settings.update(ConnectionType="initiator", HeartBtInt=30, ReconnectInterval=1)
            for i, node in enumerate(nodes):
                port = (
                    tunnel(BASE + 40 + i, cluster.port(node, "fix"), onward=cluster.trust)
                    if cluster.tls
                    else cluster.port(node, "fix")
                )
                settings.update({f"SocketConnectHost{i or ''}": "127.0.0.1", f"SocketConnectPort{i or ''}": port})
        else:
            settings.update(
                ConnectionType="acceptor",
                SocketAcceptAddress="127.0.0.1",
                SocketAcceptPort=BASE + 27 - tls,
                SocketReuseAddress="Y",
            )
            if tls:
                context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
                context.load_cert_chain(cluster.folder / "venue.crt", cluster.folder / "venue.key")
                tunnel(BASE + 27, BASE + 26, inward=context)
        path = cluster.scratch / "venue.cfg"
        path.write_text("[SESSION]\n" + "".join(f"{key}={value}\n" for key, value in {**settings, **more}.items()))
        jars = ":".join(
            str(jar) for jar in Path("cli/target/lib").glob("*.jar") if re.match("quickfixj|mina|slf4j", jar.name)
        )
        self.process = subprocess.Popen(
            [cluster.tool("java"), *JAVA.split(), "-cp", jars, HERE / "Engine.java", path, cluster.secret],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        cluster.others.append(self.process)
        self.lines, self.is_on, self.logons = [], False, 0
        threading.Thread(target=self.read, daemon=True).start()
        assert until(lambda: "READY" in self.lines, 30), self.lines

    def read(self):
        for line in self.process.stdout:
            self.lines.append(line := line.strip())
            self.is_on = line == "LOGON" or (self.is_on and line != "GONE")
            self.logons += line == "LOGON"

    def do(self, *commands):
        self.process.stdin.write("".join(command + "\n" for command in commands))
        self.process.stdin.flush()

    def rejected(self):
        return {
            re.search(r"\|379=([^|]*)", line)[1] for line in self.lines if line.startswith("APP ") and "|35=j|" in line
        }
