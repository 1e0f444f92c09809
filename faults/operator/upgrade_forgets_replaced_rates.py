"""A stock's rate is raised under 0.4.0, and the old instruments file is loaded after the upgrade. It brings back the old rate, with no flag.
Cause: version 4 kept no replaced rates, nor confirmations or refused actions (journal/bugs/what-version-4-did-not-keep.md).
The control raises the rate after the upgrade."""
from oprig import CONTROL, Cluster, run
from twins import buy, figures, now, release, saved, silently_differs, stock, upgrade


def case():
    with Cluster(launcher=release("534a1bce", "RELEASE_0_4")) as c:
        c.up()
        old = stock("ELM", "120", long_rate="0.25")
        saved(c, "instruments", old)
        saved(c, "accounts", dict(account="A", cash="100000", as_of=now()))
        buy(c, ["A"], "ELM", 100, "120")
        if CONTROL:
            upgrade(c)
        saved(c, "instruments", dict(instrument="ELM", long_rate="0.5"))
        if not CONTROL:
            upgrade(c)
        right = figures(c, "A")
        reply = c.post("instruments", [old], accept=(200, 422))
        got = figures(c, "A")
        return silently_differs(got, right), "%s; %s for %s" % (
            reply["results"],
            got["requirement"],
            right["requirement"],
        )


run(case)
