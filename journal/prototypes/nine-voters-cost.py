"""Runs the benchmark in three steps, with the leader's site or replica away for the second, and prints each step's figures.

    python3 journal/prototypes/nine-voters-cost.py 3|9 replica|dark [SCALE] [more options of bench]

Run it from the project's root. Witnesses report no CPU time, so it reads theirs from /proc.
"""
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

voters, outage, scale, more = sys.argv[1], sys.argv[2], float((sys.argv[3:] or [1])[0]), sys.argv[4:]
WARM_UP, STEP = 20, 15
command = ["bin/shortfall", "bench", "--json", "--scale", scale, "--warm-up", WARM_UP, "--seconds", STEP]
command += ["--fills", ",".join([str(int(400_000 * scale))] * 3), "--outage", outage]
command += ["--witnesses"] * (voters == "9") + more


def witnesses(parent: int) -> list[tuple[float, int]]:
    """The CPU seconds and resident MiB of each."""
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            fields = (process / "stat").read_text().rsplit(")", 1)[1].split()
            if int(fields[1]) == parent and "1-w" in (process / "cmdline").read_text():
                found.append(((int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"), int(fields[21]) // 256))
        except OSError:
            pass
    return found


with tempfile.TemporaryFile("w+") as out:
    bench = subprocess.Popen(list(map(str, command)), stdout=out, stderr=subprocess.PIPE, text=True)
    said = ""
    for line in bench.stderr or []:
        said += line
        if line.startswith("Running for") and voters == "9":
            time.sleep(WARM_UP + 3)
            before = witnesses(bench.pid)
            time.sleep(10)
            after = witnesses(bench.pid)
            print("witness cores", [round((b[0] - a[0]) / 10, 2) for a, b in zip(before, after)], "MiB", after[0][1])
        elif line.startswith("Losing"):
            print(line.strip())
    bench.wait()
    out.seek(0)
    for crash in Path().glob("hs_err*.log"):
        text = crash.read_text()
        print(text[:300], text[text.find("Current thread") :][:1100])
        said = said[said.rfind("shortfall:") :][:300]
        crash.rename(crash.with_suffix(".read"))
    report = json.loads(out.read() or sys.exit(said[-1700:]))
for name, step in zip(("before", "during", "after"), report["steps"]):
    waits = {site: figures["waits"].get("fill_to_answer", {}) for site, figures in step["sites"].items()}
    print(
        f"{voters} {outage} {name}: {step['fills_per_s']}/s; p50/p99",
        *(f"{site} {wait.get('p50_ms', 0):.0f}/{wait.get('p99_ms', 0):.0f}" for site, wait in waits.items()),
        f"stale {100 * step['stale_share']:.2f}%; far {step['far_link_bytes_per_s'] / 1e6:.2f} MB/s; cores",
        *(node["cores"] for node in step["nodes"].values()),
    )
at_loss = [gap for gap in report["gaps"] if -0.3 < gap["at_s"] - WARM_UP - STEP < 1]
longest = {site: max((gap["length_ms"] for gap in at_loss if gap["site"] == site), default=0) for site in "abc"}
print("gap at the loss", longest, "wrong", report["wrong"], "disturbed", report["disturbed"])
