"""Shared by the two shard_outage_* scripts. Twin accounts, one in each shard, hold 100 of an instrument. An action is announced for time T, and acknowledged.
Shard 2 goes down (not with --control). Before T a second firm-wide input is sent: 503, "accepted, and shard 2 will get it". Shard 2 returns after T, and
the input is sent again, as its sender should. The twins must then have the same figures, or be flagged."""
import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import date
from rig import Cluster, iso, now


def twins(control, make_cases):
    with Cluster(2) as c:
        day, number = date.fromisoformat(iso()[:10]), itertools.count()
        S = ["ELM", "OAK", "ASH"]
        O = [f"{s:6}{day:%y%m%d}C00090000" for s in S]
        c.post(
            "instruments",
            [dict(instrument=s, kind="stock", price="100", feed="manual") for s in S]
            + [
                dict(instrument=o, kind="call", price="12", underlying=s, strike="90", expiry=str(day), feed="manual")
                for s, o in zip(S, O)
            ],
        )
        c.post("marks", [dict(instrument=i, price="100" if i in S else "12", time=iso(now() - 60)) for i in S + O])
        T = now() + 8
        cases = make_cases(S, O, iso(T))
        pairs = [(c.account_in(1, f"A{i}-"), c.account_in(2, f"A{i}-")) for i in range(len(cases))]
        for pair, (_, held, method, (kind, row), _) in zip(pairs, cases):
            c.post("accounts", [dict(account=a, cash="100000", as_of=iso(now() - 100), method=method) for a in pair])
            c.post(
                "fills",
                [
                    dict(
                        source="v",
                        sequence=next(number),
                        account=a,
                        instrument=held,
                        quantity=100,
                        price="100" if held in S else "12",
                        time=iso(now() - 50),
                    )
                    for a in pair
                ],
            )
            assert c.post(kind, [row]) == ["saved"]
        down = [] if control else ["a2", "b2", "c2"]
        [c.kill(n) for n in down]
        assert now() < T - 2, "the machine is too slow"
        with ThreadPoolExecutor(len(cases)) as pool:
            first = list(pool.map(lambda case: c.call("a1", "/v1/" + case[4][0], [case[4][1]], 15)[0], cases))
        assert set(first) <= {200, 503}, first
        time.sleep(max(0, T + 1 - now()))
        [c.start(n) for n in down]
        c.ready()
        time.sleep(3)
        wrong = []

        def compare(when):
            for pair, case in zip(pairs, cases):
                one, two = [
                    (x["equity"], x["requirement"], [r["reason"] for r in x["reasons"]])
                    for x in (c.get(f"/v1/accounts/{a}") for a in pair)
                ]
                print(f"{when}: {case[0]}: (equity, requirement, flags) {one} in shard 1, {two} in shard 2")
                if one[:2] != two[:2] and not one[2] and not two[2]:
                    wrong.append(f"{case[0]} ({when})")

        compare("all are ready")
        print("sent again:", [c.call("a1", "/v1/" + case[4][0], [case[4][1]], 15)[1].get("results") for case in cases])
        compare("after the resend")
        return wrong, "twin accounts differ, with no flag: " + "; ".join(wrong) if wrong else "the twins agree"
