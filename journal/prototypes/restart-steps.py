"""Kills and starts a follower under the benchmark's peak, and prints how long each step of each start took. Run it from the project's root:

    python3 journal/prototypes/restart-steps.py SCALE 'SECONDS_DOWN [JVM options]'...
"""

import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

PATIENCE_S = 20
SETTLING_S = 5


def start(cluster: Path, name: str, options: str = "") -> subprocess.Popen[bytes]:
    with (cluster / f"{name}.log").open("w") as log:
        command = ["bin/shortfall", "node", name, "--cluster", str(cluster), "--stop-with", str(os.getpid())]
        return subprocess.Popen(command, stdout=log, stderr=log, env=dict(os.environ, SHORTFALL_JAVA_OPTS=options))


def cpu_by_thread(pid: int) -> str:
    ticks: Counter[str] = Counter()
    for stat in subprocess.getoutput(f"cat /proc/{pid}/task/*/stat 2>/dev/null").splitlines():
        name, _, fields = stat.partition("(")[2].rpartition(") ")
        ticks[re.sub(r"^c1|[-# ]\d*", "", name)[:4]] += sum(map(int, fields.split()[11:13]))
    return " ".join(f"{name} {count / 100:.1f}" for name, count in ticks.most_common(5))


with tempfile.TemporaryDirectory(dir="/var/tmp") as scratch:
    cluster = Path(scratch, "cluster")
    restarts = [each.partition(" ") for each in sys.argv[2:]]
    book = ["--scale", sys.argv[1], "--seed", str(os.getpid()), "--cluster", str(cluster)]
    subprocess.run(["bin/shortfall", "init", "--local", "--base-port", os.environ.get("BASE_PORT", "3300"), cluster], check=True, capture_output=True)
    nodes = {name: start(cluster, name) for name in ("a1", "b1", "c1")}
    time.sleep(SETTLING_S)
    subprocess.run(["bin/shortfall", "bench", "load", *book], check=True, capture_output=True)
    bench = subprocess.Popen(["bin/shortfall", "bench", *book, "--seconds", "600"], stderr=subprocess.PIPE, text=True)
    try:
        next(line for line in bench.stderr or [] if line.startswith("Running"))
        time.sleep(PATIENCE_S)
        print("ms: listening, from the JVM's start; then, from opening its folder: files, snapshot, journal, replayed, valued, serving")
        for down_s, _, options in restarts:
            nodes["c1"].kill()
            nodes["c1"].wait()
            time.sleep(float(down_s))
            began, log = time.monotonic(), ""
            nodes["c1"] = start(cluster, "c1", f"-Xlog:gc:stderr {options}")
            while "caught up, in ms" not in log and time.monotonic() < began + PATIENCE_S:
                time.sleep(0.05)
                log = (cluster / "c1.log").read_text()
            steps = re.findall(r"\d+", " ".join(re.findall(r"listens \d+|caught up, in ms.*", log)))
            paused_ms = sum(map(float, re.findall(r"Pause.* ([\d.]+)ms", log)))
            print(f"down {down_s} {options[-30:]}: {time.monotonic() - began:.1f} s;", *steps, f"paused {paused_ms:.0f};", cpu_by_thread(nodes["c1"].pid))
            time.sleep(SETTLING_S)
    finally:
        for process in (bench, *nodes.values()):
            process.kill()
            process.wait()
