"""FIX venues that really lose reports, in each way for which fix.md promises a flag. Each has its own source and accounts.

A report adds its quantity to its account's equity. Those that are meant to be lost have 1,000, and the others 1.
After each round the venue stops trading until a confirmed read is 6 s past its catching up, and the operator follows the runbook.
"""
import random
import re
import socket
import time
from types import SimpleNamespace

from rig import Json, iso, now, until
from venue import NO_MESSAGE, WOULD_BLOCK, stamp


STYLES = "reset-141 reset-1 reset-long gapfill-absence lost-store skip-live gapfill-live garbled logout-gapfill honest-drop honest-day".split()


class Lossy:
    def __init__(self, R: SimpleNamespace, sender: str, accounts: list[str], hours: str, r: random.Random) -> None:
        self.R, self.sender, self.accounts, self.hours, self.r = R, sender, accounts, hours, r
        self.log = [NO_MESSAGE]
        self.made: list[tuple[float, str, int]] = []
        self.rounds: list[Json] = []
        self.links: list[Json] = []
        self.forgotten: set[int] = set()
        self.garbled: set[int] = set()
        self.s: socket.socket | None = None
        self.answered: str | None = None
        self.node, self.reset, self.out = "a1", False, bytearray()

    def trade(self, q: int = 1, send: bool = True) -> list[int]:
        numbers = []
        for a in self.accounts:
            t, n = now(), len(self.made)
            self.made.append((t, a, q))
            numbers.append(len(self.log))
            self.add(
                "8",
                f"37=o{n}|17=X{n}|150=F|32={q}|31=1|39=2|1={a}|55=K|54=1|151=0|14={q}|6=1|75={stamp(t)[:8]}|60={stamp(t)}|",
                send,
            )
        return numbers

    def add(self, kind: str, body: str, send: bool = True) -> None:
        self.log.append((kind, body))
        if send and self.s:
            self.wire(len(self.log) - 1)

    def wire(self, n: int, again: bool = False) -> None:
        kind, body = self.log[n]
        if again and (kind != "8" or n in self.forgotten):
            kind, body = "4", f"123=Y|36={n + 1}|"
        text = (
            f"35={kind}|49={self.sender}|56=SHORTFALL|34={n}|52={(t := stamp(now()))}|"
            + f"43=Y|122={t}|" * again
            + body
        )
        framed = f"8=FIX.4.4|9={len(text)}|{text}".replace("|", "\x01").encode()
        self.out += framed + b"10=%03d\x01" % ((sum(framed) + (n in self.garbled)) % 256)

    def drop(self) -> None:
        if self.s:
            self.s.close()
            self.links[-1]["ended"] = now()
        self.s = None

    def pump(self) -> str | None:
        """Connects if need be, and answers what has come."""
        try:
            if not self.s:
                if self.r.random() < 0.5:
                    self.node = self.r.choice(self.R.c.names)
                self.links.append(dict(node=self.node, began=now(), number=len(self.log), reset=self.reset, got=[]))
                self.s, self.out, self.buffer, self.on, self.heard, self.answered = (
                    self.R.c.fix_connection(self.node),
                    bytearray(),
                    b"",
                    False,
                    now(),
                    None,
                )
                assert self.s
                self.s.setblocking(False)
                if self.reset:
                    self.log = [NO_MESSAGE]
                self.add("A", f"98=0|108=30|{'141=Y|' * self.reset}554={self.R.fix_secret}|")
            assert self.s
            try:
                del self.out[: self.s.send(self.out) if self.out else 0]
                if not (data := self.s.recv(1 << 20)):
                    raise OSError("closed")
                self.buffer, self.heard = self.buffer + data, now()
            except WOULD_BLOCK:
                time.sleep(0.02)
                if now() - self.heard > 8:
                    raise OSError("silent")
            while m := re.search(rb"\x0110=\d{3}\x01", self.buffer):
                f = dict(x.split("=", 1) for x in self.buffer[: m.start()].decode().split("\x01"))
                self.buffer = self.buffer[m.end() :]
                if f["35"] not in "01":
                    self.links[-1]["got"].append(
                        (round(now() - self.R.T0, 2), f["35"], f.get("7"), f.get("16"), f.get("58"))
                    )
                if f["35"] == "A":
                    self.on, self.reset = True, False
                elif f["35"] == "1":
                    self.add("0", f"112={f['112']}|")
                elif f["35"] == "2":
                    for n in range(
                        int(f["7"]), min(len(self.log), int(f["16"]) + 1 if int(f["16"]) else len(self.log))
                    ):
                        self.wire(n, True)
                elif f["35"] == "0":
                    self.answered = f.get("112", self.answered)
                elif f["35"] == "5":
                    self.drop()
                    return "logout"
        except OSError:
            self.drop()
            time.sleep(0.25)
        return None

    def idle(self, seconds: float) -> None:
        end = now() + seconds
        while now() < end:
            self.pump()

    def catch_up(self, seconds: float = 200) -> bool:
        end = now() + seconds
        asked: tuple[str, socket.socket] | None = None
        while now() < end:
            self.pump()
            if self.s and self.on:
                if asked and self.answered == asked[0]:
                    return True
                if not asked or asked[1] is not self.s:
                    asked = (f"q{now()}", self.s)
                    self.add("1", f"112={asked[0]}|")
        return False

    def log_out(self) -> None:
        while True:
            self.catch_up()
            self.add("5", "")
            end = now() + 5
            while self.s and now() < end:
                if self.pump() == "logout":
                    return
            self.drop()

    def new_sequence(self, is_announced: bool) -> None:
        self.log, self.reset, self.forgotten, self.garbled = [NO_MESSAGE], is_announced, set(), set()

    def operator(self, path: str, body: list[Json] | None = None) -> Json:
        def call() -> object:
            return (x := self.R.c.call(self.r.choice(self.R.c.names), path, body, 5))[0] not in (0, 503) and x

        box: list[tuple[int, Json]] = []
        job = self.R.spawn(lambda: box.append(until(call, 200, path)))
        while job.is_alive():
            self.pump()
        # A dismissal that was held up ends no newer gap. The caller reads the flags again, and dismisses what is left.
        assert box[0][0] == 200 or "the gap opened after this dismissal" in str(box[0][1]), box
        return box[0][1]

    def play(self) -> None:
        r = self.r
        deck: list[str] = []
        self.catch_up()
        while self.R.running:
            deck = deck or r.sample(STYLES, len(STYLES))
            style = deck.pop()
            if style == "logout-gapfill" and self.hours == "none":
                continue  # No flag is due while it is logged out.
            for _ in range(r.randint(1, 5)):
                self.trade()
                self.idle(0.05)
            self.catch_up()  # So this sequence has a journaled report, as the promise assumes.
            self.rounds.append(round_ := dict(style=style, t0=now(), node=self.node, link=len(self.links)))
            away = r.choice([0, 0.2, 1, 3, 6])
            if style.startswith("reset-"):
                self.drop()
                self.trade(1000)
                was = len(self.log)
                time.sleep(away)
                self.new_sequence(style == "reset-141")
                for _ in range(
                    was // len(self.accounts) + 2 if style == "reset-long" else 0
                ):  # The new sequence has passed the old one's number.
                    self.trade()
            elif style in ("gapfill-absence", "logout-gapfill", "lost-store", "honest-drop"):
                self.log_out() if style == "logout-gapfill" else self.drop()
                lost = self.trade(1000)
                self.forgotten |= set(
                    range(len(self.log)) if style != "honest-drop" else ()
                )  # One that still resends the last saved report looks like one that sent heartbeats.
                if style == "lost-store":
                    self.trade()
                time.sleep(away)
            elif style == "honest-day":
                self.log_out()
                self.new_sequence(True)
            elif style == "skip-live":
                lost = self.trade(1000, send=False)
                self.forgotten |= set(lost)
                self.log[lost[0]] = ("4", f"36={len(self.log)}|")
                self.wire(lost[0])
            elif style == "gapfill-live":
                self.forgotten |= set(self.trade(1000, send=False))
                self.add("0", "")
            elif style == "garbled":
                self.garbled.add(len(self.log))
                self.trade(1000)
            round_["caught_up"] = self.catch_up(25) and now()
            # If the connection broke first, what a live connection lost has become an absence, whose GapFill passes for heartbeats.
            round_["excused"] = style in ("skip-live", "gapfill-live") and len(self.links) != round_["link"]
            self.idle(6)
            reads = [self.operator(f"/v1/accounts/{a}") for a in self.accounts]
            round_.update(t1=now(), reads=reads, due=[sum(q for _, x, q in self.made if x == a) for a in self.accounts])
            rows = [
                dict(
                    source=self.sender.lower(),
                    trade_date=iso(t)[:10],
                    exec_id=f"X{n}",
                    account=a,
                    side="buy",
                    instrument="K",
                    quantity=q,
                    price="1",
                    time=iso(t)[:23] + "Z",
                )
                for n, (t, a, q) in enumerate(self.made)
            ]
            round_["loaded"] = [
                x["status"] for x in self.operator("/v1/executions", rows)["results"] if x["status"] != "duplicate"
            ]
            round_["loaded_at"] = now()
            self.garbled.clear()
            for _ in range(30):  # Until the session has been caught up and unflagged for a while.
                gaps = {
                    x["input"][4:]
                    for a in self.accounts
                    for x in self.operator(f"/v1/accounts/{a}")["reasons"]
                    if x.get("input", "").startswith("gap ")
                }
                for gap in gaps:
                    if gap not in (self.sender, "absent-" + self.sender) or not round_["caught_up"]:
                        self.operator(
                            "/v1/dismissals",
                            [dict(gap=gap, stated_at=iso(), operator="ops", reason="the venue's file is loaded")],
                        )
                if not gaps and self.catch_up(3):
                    break
                self.idle(1)
            else:
                round_["stuck"] = gaps
        while self.R.subscribing:
            self.pump()
        self.drop()
