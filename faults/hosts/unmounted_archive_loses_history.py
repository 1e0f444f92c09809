#!/usr/bin/env python3
"""A node that starts while its archive is not mounted silently makes a new archive under the mount point, and drops history that the
real archive lacks. Once the archive is mounted again, that stretch can't be asked about or recomputed, and no failure was ever counted.

Promise: storage.md, "The archive": "each segment of the journal is copied there before it is dropped", and "If the archive fails or hangs,
also at a start, the node logs that and goes on ... and drops nothing that the archive lacks".

Cause: DataFolders.openArchive makes the folder and its parents, and ArchiveFolder.open takes a folder with no identity for a new archive.
The data folder does not record that it has had one.

The script stands in for a mount by renaming a folder, and sets shortfall.snapshotEveryBytes so that history moves sooner.
The control restarts the node with its archive in place."""
import http
import json
import os
import time
from hostrig import CONTROL, Cluster, fills, run, say, until
import glob


def case():
    with Cluster(
        extra='history_mib = 64\narchive = { folder = "TOP/mnt/archive" }',
        java="-Dshortfall.snapshotEveryBytes=2000000",
    ) as c:
        mount = c.top + "/mnt"
        os.makedirs(mount + "/archive")
        for n in ("a1", "b1"):  # Each host has a mount of its own.
            text = open(c.host(n) + "/cluster.toml").read().replace(mount, c.top + "/mnt-" + n)
            open(c.host(n) + "/cluster.toml", "w").write(text)
        c.up().book()
        answers, sent = [], [0]
        segments = lambda: sorted(int(f[-12:]) for f in glob.glob(c.data("c1") + "/journal-" + "[0-9]" * 12))

        def trade_until(done):
            """Each sync takes 4 KiB of the journal, so many small calls fill it soonest."""
            link = http.client.HTTPSConnection("127.0.0.1", c.port("c1"), timeout=20, context=c.tls)
            end = time.time() + 110
            while not done():
                assert time.time() < end, ("history does not move", segments(), sent)
                for _ in range(200):
                    link.request(
                        "POST",
                        "/v1/fills",
                        json.dumps(fills(sent[0] + 1, 250)).encode(),
                        {"Authorization": "Bearer " + c.token},
                    )
                    link.getresponse().read()
                    sent[0] += 250
                answers.append(c.answer("A", "c1"))

        assert until(lambda: os.path.exists(mount + "/archive/c1/identity"), 10)
        c.stop("c1")
        if not CONTROL:
            os.rename(mount, mount + "-real")
            os.mkdir(mount)
        c.up()
        failures = lambda: c.metrics("c1").get("archive_failures_total", 0)
        trade_until(lambda: segments()[0] > 1 or (failures() and segments()[-1] > 3))
        counted = failures()
        say(sent[0], "fills; c1 has segments", segments(), "and counts", counted, "failures of its archive")
        say([line for line in c.log("c1").splitlines() if "archive" in line])
        c.stop("c1")
        if not CONTROL:
            os.rename(mount, mount + "-hidden")
            os.rename(mount + "-real", mount)
        c.up()
        first = answers[0]
        rows = c.recompute(c.data("c1"), "--archive", mount + "/archive/c1", "--position", str(first["position"]))
        say("get --at:", str(c.call("c1", "/v1/accounts/A?at=%d" % first["position"]))[:300])
        lost = isinstance(rows, str) or rows["A"]["requirement"] != first["requirement"]
        return lost, "recompute of position %d gives: %s" % (first["position"], str(rows)[:200])


run(case)
