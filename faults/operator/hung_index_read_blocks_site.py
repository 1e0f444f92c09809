"""L1, W4, J4, S3. Reads of a1's fill index hang, as on a bad sector, and one old numbered fill is sent again there. That read is on the index's thread, which no rule watches.
a1 stays ready, and every later resend or bust of an older fill at site a gets 503 for good: neither HTTP nor the Java client tries a site that would save it. The busted account has no flag.
Right: within 30 s the bust that is sent to a1 is saved, or a1 is not ready. The control's disk works. It needs gcc."""
import subprocess
from oprig import CONTROL, Cluster, fills, run, until, varied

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
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/fill-index/")) while (!access(getenv("HANG"), F_OK)) usleep(20000);
  return real(fd, to, n, at);
}
"""


def case():
    with Cluster() as c:
        subprocess.run(
            ["gcc", "-shared", "-fPIC", "-xc", "-", "-o", c.top + "/shim.so"], input=SHIM, text=True, check=True
        )
        c.start("a1", LD_PRELOAD=c.top + "/shim.so", HANG=c.top + "/hang")
        c.up().book(["A", "BULK"])
        old = fills(0, 2, quantity=500)
        c.post("fills", old)
        for i in range(1, 75):
            c.post("fills", varied(fills(i * 20000, 20000, "BULK")))
        assert until(lambda: c.metrics("a1").get("fill_index_bytes"), 20)
        if not CONTROL:
            open(c.top + "/hang", "w").close()
        c.call("a1", "/v1/fills", old[:1])
        bust = dict(old[1], sequence=5, fill_sequence=1, fill_time=old[1]["time"])
        del bust["time"]
        if until(lambda: c.call("a1", "/v1/busts", [bust])[0] == 200 or c.call("a1", "/readyz")[0] != 200, 30):
            return False, "the bust was saved, or a1 says that it is not ready"
        seen = c.call("a1", "/v1/busts", [bust]), c.call("a1", "/readyz"), c.held("A"), c.answer("A")["reasons"]
        c.post("busts", [bust], "b1")
        return True, "the bust at a1: %s; /readyz: %s; A holds %s with reasons %s. b1 saves it at once" % seen


run(case)
