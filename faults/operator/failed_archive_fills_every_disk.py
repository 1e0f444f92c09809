"""Q3, Q4, Q6: "A disk that nears its reserve first loses its oldest history", and a full shard "answers reads, streams, journals prices and restarts as usual".
The archive's mount fails, so no node drops history. The disks reach their reserve and fills are refused, as promised. But prices go on, the reserve is used up, and the nodes stop until no majority is left.
Right: the nodes still run and answer after 230 MiB of prices. The control's archive works. Each disk has 330 MiB, to keep the run short. It needs gcc."""

import os
import random
import subprocess
import threading
import time
from oprig import CONTROL, Cluster, fills, hashed, iso, run, say, shard

DISK = 330 << 20
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>
#define REAL(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)
static long room(void) {
  char text[32] = {0}; int fd = open(getenv("FREE"), O_RDONLY); if (fd < 0) return 1L << 40;
  read(fd, text, 31); close(fd); return atol(text);
}
ssize_t pwrite64(int fd, const void *from, size_t n, off64_t at) {
  REAL(pwrite64); struct stat s; char link[64], path[1024] = {0}; snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (!fstat(fd, &s) && at + n > s.st_size && readlink(link, path, 1023) > 0 && strstr(path, "/data/") && room() <= 0) { errno = ENOSPC; return -1; }
  return real(fd, from, n, at);
}
#define SHRINK if (!r && strstr(path, "/data/")) s->f_bavail = s->f_bfree = room() / s->f_frsize; return r
int statvfs(const char *path, struct statvfs *s) { REAL(statvfs); int r = real(path, s); SHRINK; }
int statvfs64(const char *path, struct statvfs64 *s) { REAL(statvfs64); int r = real(path, s); SHRINK; }
"""


def used(folder):
    total = 0
    for top, _, names in os.walk(folder):
        for name in names:
            try:
                total += os.path.getsize(top + "/" + name)
            except OSError:
                pass
    return total


def measure(c, done):
    while not done.wait(0.02):
        for n in shard(1):
            with open(c.top + "/free.new", "w") as f:
                f.write(str(max(0, DISK - used(c.data(n)))))
            os.rename(c.top + "/free.new", c.top + "/free-" + n)


def case():
    with Cluster(extra='archive = { folder = "TOP/mount/archive" }') as c:
        gcc = ["gcc", "-w", "-shared", "-fPIC", "-xc", "-", "-o", c.top + "/shim.so"]
        subprocess.run(gcc, input=SHIM, text=True, check=True)
        done = threading.Event()
        meter = threading.Thread(target=measure, args=(c, done))
        meter.start()
        try:
            return trial(c)
        finally:
            done.set()
            meter.join()


def start(c, nodes):
    for n in nodes:
        c.start(n, LD_PRELOAD=c.top + "/shim.so", FREE=c.top + "/free-" + n)


def trial(c):
    start(c, shard(1))
    c.up().book()
    names = [hashed(i) + "-STOCK-WITH-A-LONG-NAME" for i in range(20000)]  # So that prices fill the journal quickly.
    c.post(
        "instruments",
        [
            dict(instrument=i, kind="stock", price="100", feed="manual", good_until="2099-01-01T00:00:00Z")
            for i in names
        ],
    )
    if not CONTROL:
        os.rename(c.top + "/mount", c.top + "/gone")
        open(c.top + "/mount", "w").close()
    prices = ["100.%08d" % random.randrange(10**8) for _ in range(60000)]
    sequence, sent, told = 0, 0, 0
    while sent < 230 << 20 and sum(p.poll() is None for p in c.procs.values()) >= 2:
        sequence += 1
        now, at = iso(), random.randrange(40000)
        ticks = [dict(instrument=i, price=p, time=now) for i, p in zip(names, prices[at:])]
        n = next((n for n in shard(1) if c.procs[n].poll() is None), "a1")
        code, reply = c.call(n, "/v1/marks", ticks)
        assert code in (0, 200, 503), reply
        sent += len(names) * 63 if code == 200 else 0
        if time.time() > told + 10:
            told = time.time()
            fill = c.call(n, "/v1/fills", fills(sequence, 1))
            say(
                "%d MiB of prices; %s uses %d MiB; a fill gets %s" % (sent / 2**20, n, used(c.data(n)) >> 20, fill[0])
            )
    dead = [n for n in shard(1) if c.procs[n].poll() is not None]
    if not dead:
        return False, "all three run, and A's equity is %s" % c.answer("A")["equity"]
    log = c.log(dead[0])
    words = [line for line in log.splitlines() if "No space" in line][:1]
    start(c, dead)
    time.sleep(20)
    again = {n: c.call(n, "/v1/accounts/A")[0] for n in shard(1)}
    return (
        True,
        "%s stopped: %s. A read 20 s after their restart: %s. The first logged the archive's failure %d times"
        % (
            dead,
            words,
            again,
            log.count("archive has failed"),
        ),
    )


run(case)
