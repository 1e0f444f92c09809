"""The load `feeds`: faulty feeds, corporate actions of stocks that tick and are traded late, and odd inputs. check_feeds.py judges it."""
import csv
import io
import itertools
import multiprocessing
import random
import time

import stories
from market import Market, SHARES
from rig import Cluster, Json, iso, now
from stage import H, R, args, c, new, rnd, spawn
from stories import Story, get, send


H.update(renames="renames" not in R.skip, recovery=None, sent=[], actions=[], traded=[], expected=[], outcomes=[])
HOLDERS: list[str] = []
T0: float
M: Market


def teller(r: random.Random) -> None:
    while R.running:
        story = r.choice([s for s in stories.STORIES if s.__name__ not in R.skip])
        story(Story(story.__name__, r))
        time.sleep(r.random() * 0.2)


def announcer(name: str, r: random.Random) -> None:
    """Sends a stock's actions ahead of their time, just on time or late. The feed goes by their times regardless."""
    for n, a in enumerate(M.actions[name]):
        while now() < T0 + a["at"] - a["lead"]:
            time.sleep(0.02)
        if c.closed:
            return
        at, row = iso(T0 + a["at"]), dict(
            source="actions" + name, sequence=n, instrument=M.symbol(name, a["at"] - 0.001)
        )
        kind, row = (
            ("dividends", dict(row, amount=str(a["amount"]), ex_time=at, pay_date=at, type="regular"))
            if a["amount"]
            else ("splits", dict(row, new_shares=a["ratio"], old_shares=3 - a["ratio"], effective=at))
        )
        if "symbol" in a:
            kind, row = "symbol-changes", dict(
                instrument=row["instrument"], new_symbol=a["symbol"], effective=at, type="rename"
            )
        H["actions"].append(dict(send(kind, row, r), instrument=name, n=n))


def trader(account: str, name: str, r: random.Random) -> None:
    """Trades at the price of tick 0, up to 6 s late, and busts and corrects those trades. So its equity is its original shares times the tick's steps."""
    live: list[tuple[Json, float, int]] = []
    held = 0
    for n in itertools.takewhile(lambda _: R.running, itertools.count()):
        shares = 100 * r.choice([-1, 1, 1]) * r.randint(1, 9)
        if live and r.random() < 0.35:
            f, at, was = live.pop(r.randrange(len(live)))
            shares = r.choice([0, 2 * was])
            ack = send(
                *(
                    ("corrections", stories.bust(f, n, new_quantity=2 * f["quantity"], new_price=f["price"]))
                    if shares
                    else ("busts", stories.bust(f, n))
                ),
                r,
            )
            held -= was
        else:
            at = round(max(0, now() - T0 - r.choice([0.02, 0.02, r.uniform(0.02, 6)])), 3) + 0.0003
            ack = send(
                "fills",
                f := dict(
                    source=account,
                    sequence=n,
                    account=account,
                    instrument=M.symbol(name, at),
                    quantity=shares * M.terms(name, at)[0],
                    price=str(M.price(name, at)),
                    time=iso(T0 + at),
                ),
                r,
            )
            live.append((f, at, shares))
        held += shares
        H["traded"].append(dict(ack, account=account, held=held))
        t = now()
        H["reads"].append(dict(get(f"/v1/accounts/{account}", r), t0=t, t1=now(), held=held, mode=""))
        time.sleep(r.random() * 0.8)


def reader(site: str, r: random.Random) -> None:
    token = None
    while R.reading:
        account, node, t = r.choice(HOLDERS), site + str(r.randint(1, c.shards)), now()
        mode = r.choice(["", "?stale=ok"] + [f"?after={token}"] * 8 * bool(token))
        status, a = c.call(node, f"/v1/accounts/{account}{mode}", timeout=0.4)
        if status == 200:
            H["reads"].append(dict(a, t0=t, t1=now(), node=node, mode=mode))
        token = a["token"] if status == 200 else token if r.random() < 0.8 else None
        time.sleep(0.01)


def definer(name: str, r: random.Random) -> None:
    time.sleep(max(0, T0 + min(M.defined[name], args.seconds) - now()))
    send("instruments", dict(instrument=name, kind="stock", price="640", feed=M.feed[name], stated_at=iso()), r)


def final(label: str) -> None:
    for site in "abc":
        t = now()
        H["finals"].append(
            dict(label=f"{label} {site}", accounts=c.get("/v1/export", site + "1")["accounts"], t0=t, t1=now())
        )


def send_again(since: float, till: float) -> list[Json]:
    """The inputs of that stretch, in the runbook's order."""
    order = {"accounts": 0, "splits": 2, "dividends": 2, "symbol-changes": 2, "expiries": 2, "reconcile/apply": 3}
    again = [
        a
        for a in H["sent"]
        if since < a["t1"] and a["t0"] < till and a["status"] != "refused" and a["kind"] not in ("dismissals", "marks")
    ]
    return [send(a["kind"], a["row"], rnd, True) for a in sorted(again, key=lambda a: order.get(a["kind"], 1))]


def configure(c: Cluster) -> None:
    """This load has no FIX sessions."""


def start() -> None:
    global T0, M
    R.send_again = send_again
    T0 = round(now() + 2, 3)
    H["T0"], M = T0 * 1000, Market(args.seed, T0, H["renames"])
    holding = {
        c.account_in(s, f"{kind}{s}-{i}-"): i
        for s in range(1, args.shards + 1)
        for i in M.feed
        for kind in "HT"[: 1 + i.startswith("ACT")]
    }
    HOLDERS[:] = [a for a in holding if a[0] == "H"]
    c.post(
        "instruments",
        [dict(instrument=i, kind="stock", price="640", feed=f) for i, f in M.feed.items() if i not in M.defined]
        + [
            dict(instrument=i, kind="stock", price="2", max_move="0.5", feed="manual", good_until=iso(T0 + 9000))
            for i in "KJ"
        ],
    )
    c.post("accounts", [dict(account=a) for a in holding])
    c.post(
        "fills",
        [
            dict(
                source=a, sequence=0, account=a, instrument=holding[a], quantity=SHARES, price="640", time=iso(T0 - 10)
            )
            for a in HOLDERS
        ],
    )
    R.publisher = multiprocessing.get_context("fork").Process(
        target=M.publish, args=(c, c.scratch / "calm", c.scratch / "complaints"), daemon=True
    )
    R.publisher.start()
    time.sleep(max(0, T0 + 1 - now()))
    for name in list(M.actions):
        spawn(announcer, name, new())
    for name in M.defined:
        spawn(definer, name, new(), join=True)
    for account, name in holding.items():
        if account[0] == "T":
            spawn(trader, account, name, new(), join=True)
    for _ in range(8):
        spawn(teller, new(), join=True)
    for site in "aabbcc":
        spawn(reader, site, new())


def stop() -> None:
    (c.scratch / "calm").touch()


def before_power_cut() -> None:
    time.sleep(2)
    H["calm"] = now()
    time.sleep(3)
    final("live")


def after_power_cut() -> None:
    time.sleep(2)
    final("after a power cut")


def recompute() -> None:
    """The last export before the power cut, from another site's files."""
    for shard, at in {a["shard"]: a["position"] for a in H["finals"][2]["accounts"]}.items():
        for site in "ab":
            if not (done := c.cli("recompute", c.data(f"{site}{shard}"), "--position", at)).returncode:
                H["recomputed"].append((at, list(csv.DictReader(io.StringIO(done.stdout)))))
                break


def close() -> None:
    R.publisher.kill()
    H["bad"] += (c.scratch / "complaints").read_text().splitlines() if (c.scratch / "complaints").exists() else []
