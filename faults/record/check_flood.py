"""Checks a record of load_flood.py."""
from collections import Counter
from decimal import Decimal

from rig import Expect, Json, seconds_into


def check(H: Json, expect: Expect, count: Counter[str]) -> None:
    expect("Nodes: no node logs an error", not H["logs"], H["logs"][:3])
    for x in H["calls"]:
        # A first copy whose call was given up may have been saved.
        first = {"saved", "duplicate"} if x["tries"] > 1 else {"saved"}
        fits = dict(new=first, repeat={"duplicate"}, conflict={"conflict"})[x["what"]]
        count[f"  {x['what']} rows"] += x["rows"]
        expect(
            f"Saved: the outcomes of {x['what']} rows",
            set(x["got"]) <= fits and sum(x["got"].values()) == x["rows"],
            seconds_into(H, x["t0"]),
            x,
        )
    for r in H["reads"]:
        expect("Saved: a read has each of its writer's fills once", Decimal(r["equity"]) == r["shares"], r["shares"], r)
        expect("Honest: a conflict flags its account, and nothing else does", r["incomplete"] == r["clashed"], r)
    for f in H["finals"]:
        rows = {a["account"]: a for a in f["accounts"]}
        for account, shares in H["shares"].items():
            r = rows.get(account)
            expect("Saved: the final figures", r and Decimal(r["equity"]) == shares, f["label"], shares, r)
            expect("Honest: the final flags", r and r["incomplete"] == (account in H["clashed"]), f["label"], r)
