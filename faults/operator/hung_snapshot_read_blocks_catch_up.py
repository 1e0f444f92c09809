"""L2, L3. Reads of the leader's snapshot file hang, as on a bad sector. c1's machine is replaced, and needs a snapshot. The other follower is sound and has one,
but c1 waits for the leader, which stays ready and keeps its office, so the shard is left on two nodes.
Right: c1 is ready within 45 s. The control hangs the same reads at no node. It needs gcc."""
import subprocess
import time
from oprig import CONTROL, Cluster, fills, run, shard, snapshots, until, varied

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t n, off64_t at) {
  static ssize_t (*real)(int, void *, size_t, off64_t); if (!real) real = dlsym(RTLD_NEXT, "pread64");
  char link[64], path[1024] = {0}; snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/snapshot-")) while (!access(getenv("HANG"), F_OK)) usleep(20000);
  return real(fd, to, n, at);
}
"""


def case():
    with Cluster(java="-Dshortfall.snapshotEveryBytes=300000") as c:
        subprocess.run(
            ["gcc", "-shared", "-fPIC", "-xc", "-", "-o", c.top + "/shim.so"], input=SHIM, text=True, check=True
        )
        c.up().book()
        for i in range(20):
            c.post("fills", varied(fills(i * 20000, 20000)))
        assert until(lambda: all(snapshots(c.data(n)) for n in shard(1)), 20)
        c.stop(*shard(1))  # So that the logs in memory begin at a snapshot, as they do after a longer run.
        for n in shard(1):
            c.start(n, LD_PRELOAD=c.top + "/shim.so", HANG=c.top + "/hang-" + n)
        c.up()
        c.stop("c1")
        c.empty("c1")
        time.sleep(2)
        leader = c.leader()
        if not CONTROL:
            open(c.top + "/hang-" + leader, "w").close()
        c.start("c1")
        ready = c.ready("c1", 45)
        return not ready, "c1 says %s; %s says %s, and %s leads" % (
            c.call("c1", "/readyz"),
            leader,
            c.call(leader, "/readyz"),
            c.leader(),
        )


run(case)
