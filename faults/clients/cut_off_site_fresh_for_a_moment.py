"""Any read that a cut-off site still serves is marked stale.
Site c is cut off, and at once gets a read with a token that it has reached. It answers with no mark. Right: stale.
Cause: a node can't know of a cut until it has heard nothing for a while. The control waits for a second."""
import time
from clientrig import CONTROL, Cluster, run


def case():
    with Cluster(cuttable=True) as c:
        c.stock()
        c.post("accounts", [dict(account="A", cash="1000", complete=True)])
        token = c.get("accounts/A", "c1")["token"]
        c.cut_c()
        time.sleep(1 if CONTROL else 0)
        answer = c.get("accounts/A?after=" + token, "c1")
        return not answer["stale"], str(answer)


run(case)
