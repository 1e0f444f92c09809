"""An answer's reasons say why it is in doubt.
An account holds eleven instruments whose marks are all suspect. Its answer gives ten reasons, leaves out the one with nearly all that is
at stake, and does not say that any was left out. Right: the largest is named. Cause: an answer keeps the first ten reasons, and sizes none.
The control has three small doubts."""
from clientrig import CONTROL, Cluster, run


def case():
    with Cluster() as c:
        names = ["TINY%d" % i for i in range(3 if CONTROL else 10)] + ["WHALE"]
        for name in names:
            c.stock(name)
        c.post("accounts", [dict(account="A", cash="1000000", complete=True)])
        c.post(
            "positions",
            [dict(account="A", instrument=name, quantity=10000 if name == "WHALE" else 1) for name in names],
        )
        c.post("marks", [dict(instrument=name, price="1000") for name in names])
        named = [r["instrument"] for r in c.get("accounts/A")["reasons"] if r["reason"] == "suspect_mark"]
        assert named
        return "WHALE" not in named, "the answer names %s" % named


run(case)
