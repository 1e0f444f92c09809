"""Checks a record of load_feeds.py."""
from collections import Counter, defaultdict
from decimal import Decimal

from market import DT, Market, SHARES, STEP
from rig import Expect, INF, Json, position, seconds_of


def flags(a: Json, flag: str = "incomplete") -> set[str]:
    return {x["reason"] for x in a["reasons"] if x["flag"] == flag}


def reached(token: str, shard: int) -> int:
    """A token from before a reshard has no position for the new shard, which shares shard 1's up to the fork."""
    return position(token, shard if token.count("-") > shard else 1)


def check(H: Json, expect: Expect, count: Counter[str]) -> None:
    T0 = H["T0"] / 1000
    M, rec = Market(H["seed"], T0, H["renames"]), H["recovery"] or {}

    expect("Nodes: no node logs an error", not H["logs"], H["logs"][:3])
    for ack in H["actions"] + H["traded"]:
        expect(
            "Saved: an action's or a trade's outcome",
            ack["status"] in ("saved", "duplicate") and "reason" not in ack,
            ack["t0"] - T0,
            ack,
        )
        count["  " + ack["kind"]] += 1

    held = {x["account"]: x["held"] for x in H["traded"]}
    finals = [
        dict(
            a, t0=f["t0"], t1=f["t1"], mode=f["label"], **({"held": held[a["account"]]} if a["account"] in held else {})
        )
        for f in H["finals"]
        for a in f["accounts"]
    ]
    acked = {(a["instrument"], a["n"]): a for a in H["actions"]}
    # A fill in the new shares that came before its split is suspect. It stays so if the account had traded at that very price before.
    early = {
        (
            "suspect_fill",
            f"number {x['row'].get('fill_sequence', x['row']['sequence']) if of_fill else x['row']['sequence']} of source {x['account']}",
        )
        for x in H["traded"]
        for a in H["actions"]
        for of_fill in (0, 1)
        if a["kind"] == "splits"
        and x["row"]["instrument"].startswith(a["instrument"])
        and a["row"]["effective"] <= x["row"].get("time", x["row"].get("fill_time"))
        and x["t0"] < a["t1"]
    }
    # A lost action may come again behind a later split. Its holders are then rightly flagged until an operator confirms the stock.
    resent = [a["row"] for a in rec.get("again", [])]
    with_resent_action = {a["instrument"] for a in H["actions"] if a["row"] in resent}
    by_tag: dict[tuple[str, int, int], tuple[str, str, set[str], float]]
    by_id, by_tag, healed = {i: {x.id: x for x in ticks} for i, ticks in M.ticks.items()}, {}, defaultdict(list)
    for r in H["reads"] + finals:
        r["when"] = round(r["t0"] - T0, 3)
        value = r["equity"], r["requirement"], flags(r), seconds_of(r["time"])
        expect(
            "Exact: one value for a tag",
            by_tag.setdefault((r["account"], r["position"], r["epoch"]), value) == value,
            r,
        )
        expect("Fresh: over 250 ms is stale", r["stale"] or r["price_age_ms"] <= 250, r)
        stale = flags(r, "stale")
        for why in stale | flags(r):
            count["  answers with " + why] += 1
        if "resent" in rec:
            if r["shard"] == rec["shard"] and rec["lost"] < r["t0"] and r["t1"] < rec["resent"]:
                expect(
                    "Recovery: every answer is stale until the dismissal",
                    r["stale"] and ("recovered" in stale or r["mode"] != ""),
                    r,
                )
            elif r["shard"] != rec["shard"] or (r["t0"] > rec.get("dismissed", INF) and "?" not in r["mode"]):
                expect("Recovery: no other answer says recovered", "recovered" not in stale, r)
        if r["account"][0] not in "HT" or "recovered" in stale:
            continue
        name, shares = r["account"].split("-")[1], r.get("held", SHARES)
        expect(
            "Fresh: only an account's own feed makes it stale",
            all(
                x.get("feed", M.feed[name]) == M.feed[name] and x.get("instrument", name).startswith(name)
                for x in r["reasons"]
                if x["flag"] == "stale"
            ),
            r,
        )
        if "?" not in r["mode"]:  # Otherwise an old tag could excuse a missing action below.
            saved = [a for a in H["actions"] if a["instrument"] == name and a["t1"] < r["t0"]]
            least = max([reached(a["token"], r["shard"]) for a in saved], default=0)
            expect("Ordered: a read with no token sees every saved action", r["position"] >= least, least, r)
        # An action whose time had come, and that this tag may lack. The manual says that such answers are wrong.
        if any(
            T0 + a["at"] <= r["t1"]
            and ((name, n) not in acked or r["position"] < reached(acked[name, n]["token"], r["shard"]))
            for n, a in enumerate(M.actions.get(name, ()))
        ):
            count["  answers that may lack a late action"] += 1
            continue
        if name in M.defined and flags(r) == {"suspense"} and r["t0"] < H.get("calm", INF):
            continue
        doubts = [x for x in r["reasons"] if x["flag"] == "incomplete" and (x["reason"], x.get("input")) not in early]
        if "?" not in r["mode"] and r["t0"] > rec.get("dismissed", INF) and name not in with_resent_action:
            expect("Recovery: other stocks raise no doubt after the dismissal", not doubts, r)
        elif r["t1"] <= rec.get("lost", INF):
            expect("Honest: splits, dividends and faulty feeds raise no doubt", not doubts, r)
        if doubts:
            continue
        if not shares:
            expect("Actions: a flat account has no equity", not Decimal(r["equity"]), r)
            continue
        id_ = Decimal(r["equity"]) / shares / STEP
        tick = by_id[name].get(id_)
        expect(
            "Actions: equity is that of a published tick, through splits and dividends"
            if name in M.actions
            else "Exact: a mark is a published tick",
            tick and tick.message * DT < r["t1"] - T0 or (id_ == 0 and r["stale"]),
            id_,
            r,
        )
        if r["t0"] > H.get("calm", INF) and not name.startswith("DROP"):
            healed[name].append(not r["stale"])
        if r["stale"] or not tick:
            continue
        count["  fresh answers"] += 1
        message = int((r["t0"] - T0 - r["price_age_ms"] / 1000) / DT)
        due = M.latest(name, message)
        expect(
            "Fresh: a fresh answer has every tick and correction from before its age",
            not due or tick[1:3] >= due[1:3],
            tick,
            due,
            [M.modes.get((M.feed[name], s, int(r["when"] / 2))) for s in "abc"],
            r,
        )
        if name in M.drops:
            expect(
                "Fresh: a symbol that the feed has dropped is stale",
                not (
                    M.is_dropped(name, int((r["t0"] - T0 - 0.25) / DT) - 1)
                    and M.is_dropped(name, int((r["t1"] - T0) / DT) + 1)
                ),
                [round(a * DT, 2) for a, b in M.drops[name] if a * DT < r["when"]][-1:],
                [M.modes.get((M.feed[name], s, int(r["when"] / 2))) for s in "abc"],
                r,
            )
    for at, rows in H["recomputed"]:
        for x in rows:
            if seen := by_tag.get((x["account"], at, int(x["epoch"]))):
                expect(
                    "Exact: an export equals recompute",
                    (Decimal(seen[0]), Decimal(seen[1]), bool(seen[2]))
                    == (Decimal(x["equity"]), Decimal(x["requirement"]), x["incomplete"] == "true"),
                    seen,
                    x,
                )
    for name, fresh in healed.items():
        expect("Wait: a mended feed's holders are fresh again", any(fresh), name)
    if "token" in rec:
        expect("Recovery: issued tokens end", rec["token"] == 401, rec["token"])

    def disturbed(x: Json) -> bool:
        """Its inputs may have been lost, and sent again later."""
        return bool(rec and x["t1"] > rec["cut"] - 2 and x["t0"] < rec.get("dismissed", INF))

    for x in (x for x in H["outcomes"] if not disturbed(x)):
        expect(f"Stories: {x['what']}", x["holds"], x["story"], x["t0"] - T0, x["detail"])
    last = defaultdict(list)
    for r in finals:
        last[r["account"]].append(r)
    for x in H["expected"]:
        count["  stories"] += x["last"]
        told = [(a["kind"], a["status"], a["tries"], round(a["t0"] - T0, 2), round(a["t1"] - T0, 2)) for a in x["acks"]]
        if x["last"] and H["finals"]:
            expect(
                "Stories: every account is in every export", len(last[x["account"]]) == len(H["finals"]), x["account"]
            )
        for r in [x["read"]] * bool(x["read"] and not disturbed(x)) + last[x["account"]] * x["last"]:
            right, detail = Decimal(r["equity"]) == x["equity"], (
                x["account"],
                x["equity"],
                x["must"],
                r["equity"],
                r.get("mode"),
                [y["message"] for y in r["reasons"] if y["flag"] == "incomplete"],
                told,
            )
            if disturbed(x):
                if x["story"] != "undated_prices":  # Its prices can't be sent again.
                    expect(
                        "Recovery: an account is right or flagged once all is sent again",
                        right or r["incomplete"],
                        x["story"],
                        *detail,
                    )
            else:
                expect(
                    f"Stories: {x['story']}",
                    (right or (x.get("or_flagged") and r["incomplete"]))
                    and x["must"] <= flags(r) <= x["must"] | x["may"],
                    *detail,
                )
