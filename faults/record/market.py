"""The market of load_feeds.py: ticks, corporate actions and faults of feeds, all fixed by the seed, and the publisher that plays them to each site.

Each tick has an id, and is worth BASE + id * STEP for one original share, with its dividends. Its price is that in the shares of its own time,
less the dividends so far. So a holder's equity names the tick that it reflects, and no split or dividend may move it.
"""
import itertools
import random
import threading
import time
from collections import defaultdict
from decimal import Decimal
from operator import itemgetter
from pathlib import Path
from typing import Any, NamedTuple

from rig import Cluster, Json, iso, now


BASE, STEP, SHARES, DT = Decimal(640), Decimal("0.0064"), 10000, 0.04
FEEDS = ["good", "f1", "f2"]
MODES = "ok ok dead gaps lag repeats refused images".split()


class Tick(NamedTuple):
    message: int  # Message n is published at n * DT.
    at: float  # Its source time, in seconds from the start.
    order: int
    id: int


class Market:
    def __init__(self, seed: int, T0: float, renames: bool = False, seconds: float = 600) -> None:
        r, self.T0 = random.Random(seed), T0
        self.feed = {
            f"{kind}{i}{f}".upper(): f
            for f in FEEDS
            for kind, n in (("PLAIN", 3), ("ACT", 3), ("DROP", 1), ("HELD", 2))
            for i in range(n)
        }
        self.ticks: dict[str, list[Tick]] = {}
        self.actions: dict[str, list[Json]] = defaultdict(list)
        self.drops: dict[str, list[tuple[int, int]]] = defaultdict(list)
        self.defined: dict[str, float] = {}
        self.by_message: dict[tuple[str, int], list[tuple[str, Tick]]] = defaultdict(list)
        self.held_back: dict[tuple[str, int], float] = {}
        self.modes: dict[tuple[str, str, int], str] = {}
        ticks: list[Tick]
        for name, feed in self.feed.items():
            t, n, ratio = 12.0, 0, 1
            while name.startswith("ACT") and n < 60 and (t := round(t + r.uniform(2, 9), 3)) < seconds:
                if renames and r.random() < 0.25:
                    self.actions[name].append(
                        dict(at=t, ratio=ratio, amount=0, symbol=f"{name}R{int(t)}", lead=r.choice([-0.02, -0.02, -1]))
                    )
                elif r.random() < 0.5:
                    ratio = 3 - ratio
                    self.actions[name].append(dict(at=t, ratio=ratio, amount=0, lead=r.choice([4, 4, 4, 0.1, -1])))
                else:
                    self.actions[name].append(
                        dict(at=t, ratio=ratio, amount=Decimal(n := n + 1) / 50, lead=r.choice([4, 4, 4, 0.1, -1]))
                    )
            while name.startswith("DROP") and (t := t + r.uniform(5, 10)) < seconds:
                self.drops[name].append((int(t / DT), int((t := t + 4) / DT)))
            if name.startswith("HELD"):
                self.defined[name] = r.uniform(15, 70)
            ids, t, ticks = iter(r.sample(range(1, 9000), 8999)), -1, []
            while t < seconds:
                m, x = max(0, int(t / DT) + 1), r.random()
                ticks.append(
                    Tick(m + 10 * (x > 0.9 and t > 0), t, len(ticks), next(ids))
                )  # One in ten comes 400 ms late at every site.
                if (
                    x < 0.25 and t > 0
                ):  # A correction with the same time, in this message or the next. The watermark waits for it.
                    ticks.append(Tick(m + (x < 0.15), t, len(ticks), next(ids)))
                    self.held_back[feed, m] = min(t - 0.000001, self.held_back.get((feed, m), t))
                t = round(t + r.choice([0.05, 0.3, 1, 4]) * r.uniform(0.5, 1.5), 4) + 0.00005
            self.ticks[name] = sorted(x for x in ticks if not self.is_dropped(name, x.message))
            for tick in self.ticks[name]:
                self.by_message[feed, tick.message].append((name, tick))
        for feed, period in itertools.product(FEEDS[1:], range(4, int(seconds / 2))):
            same = r.choice(MODES) if r.random() < 0.3 else None
            self.modes |= {(feed, site, period): same or r.choice(MODES) for site in "abc"}

    def is_dropped(self, name: str, message: int) -> bool:
        return any(a <= message < b for a, b in self.drops.get(name, ()))

    def terms(self, name: str, t: float) -> tuple[int, Decimal]:
        """Shares for each original one at that time, and the dividends that it has had."""
        past = [a for a in self.actions.get(name, ()) if a["at"] <= t]
        return past[-1]["ratio"] if past else 1, sum(a["amount"] * a["ratio"] for a in past)

    def price(self, name: str, t: float, id_: int = 0) -> Decimal:
        ratio, paid = self.terms(name, t)
        return (BASE + id_ * STEP - paid) / ratio

    def symbol(self, name: str, t: float) -> str:
        return ([name] + [str(a["symbol"]) for a in self.actions.get(name, ()) if "symbol" in a and a["at"] <= t])[-1]

    def row(self, name: str, x: Tick, message: int) -> Json:
        return dict(
            instrument=self.symbol(name, message * DT),
            price=str(self.price(name, x.at, x.id)),
            time=iso(self.T0 + x.at),
        )

    def latest(self, name: str, message: int) -> Tick | None:
        published = list(itertools.takewhile(lambda x: x.message <= message, self.ticks[name]))
        return max(published, key=itemgetter(1, 2)) if published else None

    def message(self, feed: str, n: int, image: bool) -> Json:
        ticks = (
            [
                (i, tick)
                for i, f in self.feed.items()
                if f == feed and not self.is_dropped(i, n) and (tick := self.latest(i, n))
            ]
            if image
            else self.by_message[feed, n]
        )
        return dict(
            feed=feed,
            sequence=n + 1,
            image=image,
            time=iso(self.T0 + self.held_back.get((feed, n), n * DT)),
            ticks=[self.row(*x, n) for x in ticks],
        )

    def publish(self, c: Cluster, calm: Path, complaints: Path) -> None:
        """Runs in a process of its own. Once the file `calm` exists, the feeds have no more faults."""

        def copy(feed: str, site: str) -> None:
            r, n, image, shard = random.Random(feed + site), 0, True, 1
            edges = {m for i, f in self.feed.items() if f == feed for span in self.drops.get(i, ()) for m in span}

            def send(body: Json) -> tuple[int, Any]:
                return c.call(f"{site}{shard}", "/v1/prices", body, 0.5)

            while n * DT < 590:
                mode = "ok" if calm.exists() else self.modes.get((feed, site, int((now() - self.T0) / 2)), "ok")
                n += 1
                time.sleep(max(0, self.T0 + n * DT + 0.6 * (mode == "lag") - now()))
                if now() - self.T0 - n * DT > 1.2:
                    n, image = int((now() - self.T0) / DT), True
                image |= n in edges or (mode == "images" and r.random() < 0.3)
                if mode == "dead" or (mode == "gaps" and r.random() < 0.2):
                    continue
                if mode == "repeats" and n > 60 and r.random() < 0.3:
                    send(self.message(feed, n - r.randint(1, 50), False))
                if (
                    mode == "refused" and r.random() < 0.2
                ):  # Its first tick, of a price that was never published, must change nothing either.
                    at, name = self.T0 + n * DT, f"PLAIN0{feed.upper()}"
                    wrong = r.choice([dict(price="-1", time=iso(at)), dict(price="600", time=iso(now() + 600))])
                    if (
                        send(
                            dict(
                                self.message(feed, n, image),
                                ticks=[
                                    dict(instrument=name, price="601", time=iso(at)),
                                    dict(instrument=name, **wrong),
                                ],
                            )
                        )[0]
                        == 200
                    ):
                        print(
                            f"Fresh: a message with the tick {wrong} was accepted",
                            file=complaints.open("a"),
                            flush=True,
                        )
                status, reply = send(self.message(feed, n, image))
                image = status == 409 or (image and status != 200)
                if status == 0:
                    shard = r.randint(1, c.shards)
                elif status not in (200, 409, 503):
                    print(
                        f"Outcomes: message {n} of {feed} at {site} got {status} {reply}",
                        file=complaints.open("a"),
                        flush=True,
                    )

        threads = [threading.Thread(target=copy, args=x) for x in itertools.product(FEEDS, "abc")]
        for t in threads:
            t.start()
        for t in threads:
            t.join()
