"""A `why` that spans a reshard gives closing quantities and names as they were at the fork.
A holds 1,000 ELM and 1,000 OAK. After the reshard ELM splits two for one, and OAK becomes ASH. `why` says that A ends with 1,000 ELM at 110, where it has 2,000 at 55,
and with both 1,000 OAK and 1,000 ASH. A twin that stayed in the parent shard is explained rightly.
Promise: "`why` and `activity` may span the fork" (resharding.md). Instruments come "with their quantities and marks", each "under its latest name" (desk.md).
Cause: Movement.followedBy joins the two halves by name, after each half has dropped the instruments that did not move its figures, and all but its largest 100.
--control asks about the twin."""
import time
from deskrig import account, fill, grow, instrument, numbered, save
from hostrig import CONTROL, Cluster, FOREVER, iso, run


def case():
    with Cluster() as c:
        c.up()
        mark = lambda name, price: save(
            c, "marks", dict(instrument=name, price=str(price), time=iso(), good_until=FOREVER)
        )
        names = ["A%d" % i for i in range(6)]
        for stock in ("ELM", "OAK"):
            instrument(c, stock, 100)
        for name in names:
            account(c, name)
            for stock in ("ELM", "OAK"):
                fill(c, name, stock, 1000, 100)
        start = c.answer("A0")["position"]
        mark("ELM", 110)
        mark("OAK", 110)
        time.sleep(0.5)
        grow(c, 2)
        save(c, "splits", numbered(instrument="ELM", new_shares=2, old_shares=1, effective=iso()))
        save(c, "symbol-changes", dict(instrument="OAK", new_symbol="ASH", type="rename", effective=iso()))
        mark("ASH", 115)
        time.sleep(0.5)
        name = next(name for name in names if c.answer(name)["shard"] == (1 if CONTROL else 2))
        told = {
            m["instrument"]: (m["quantity_after"], m["mark_after"])
            for m in c.get("/v1/accounts/%s/why?from=%d" % (name, start))["instruments"]
            if float(m["quantity_after"])
        }
        held = {
            p["instrument"]: (p["quantity"], p["mark"]) for p in c.get("/v1/accounts/%s/detail" % name)["positions"]
        }
        same = lambda rows: {k: tuple(map(float, v)) for k, v in rows.items()}
        return same(told) != same(held), "`why` ends with %s, and the account holds %s" % (told, held)


run(case)
