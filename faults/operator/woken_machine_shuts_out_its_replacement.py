"""With two nodes up and verified, a shard serves.
a1's machine hangs and is replaced, and b1 and c1 are later restarted one at a time. The old machine wakes up, and is turned off 5 s later. Nothing is lost.
Right: the new a1, which has run all along, is ready again within 30 s. The control turns the old machine off while it hangs."""
import os
import re
import shutil
import signal
import subprocess
import time
from oprig import BASE, CONTROL, SF, Cluster, fills, run, say, until


class TwoMachines(Cluster):
    """`new` is a1 on its second machine, where it has other ports. Site a dials its peers, so they need not know."""

    def port(self, n, kind="http"):
        return BASE + 30 + ["peer", "client", "http"].index(kind) if n == "new" else super().port(n, kind)

    def replace_a1(self):
        folder = self.top + "/new"
        os.mkdir(folder)
        shutil.copy(self.dir + "/admin.token", folder)
        text = open(self.dir + "/cluster.toml").read()
        for kind in ("peer", "client", "http"):
            text = re.sub(r"\b%d\b" % self.port("a1", kind), str(self.port("new", kind)), text)
        open(folder + "/cluster.toml", "w").write(text)
        log = open(self.top + "/new.log", "a")
        self.procs["new"] = subprocess.Popen(
            [SF, "node", "a1", "--cluster", folder], env=self.env("-Xmx1g -Xms128m"), stdout=log, stderr=log
        )
        assert self.ready("new"), self.log("new")


def case():
    with TwoMachines() as c:
        c.up().book()
        c.procs["a1"].send_signal(signal.SIGSTOP)
        c.replace_a1()
        for n in ("b1", "c1"):
            c.stop(n)
            c.up([n])
        c.post("fills", fills(1, 100), "new")
        if not CONTROL:
            c.procs["a1"].send_signal(signal.SIGCONT)
        time.sleep(5)
        c.kill("a1")
        if until(lambda: c.call("new", "/v1/accounts/A", timeout=2)[0] == 200, 30):
            return False, "the new a1 answers"
        say([(n, c.call(n, "/readyz")) for n in ("new", "b1", "c1")])
        say(c.log("new")[-600:])
        return True, "the new a1 has not answered for 30 s since the old one was turned off"


run(case)
