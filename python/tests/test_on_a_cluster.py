"""The client against real nodes."""

import itertools
import signal
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from urllib.parse import quote

from local_cluster import SITES, LocalCluster, wait_for
from shortfall import Answer, AnswerStream, Changed, Client, Gap, Heartbeat, Listed, Rejected, Stream, Unavailable


def now() -> datetime:
    return datetime.now(timezone.utc)


def fill(account: str, sequence: int, quantity: int | Decimal, instrument: str = "ACME") -> dict[str, object]:
    row = {"source": account, "sequence": sequence, "account": account, "instrument": instrument}
    return {**row, "quantity": quantity, "price": Decimal(100), "time": now()}


def known(answer: Answer | None) -> Answer:
    assert answer is not None
    return answer


class ClusterTest(unittest.TestCase):
    """Accounts have no cash, and a share at 100 needs 25. So a requirement counts the account's shares."""

    cluster: LocalCluster

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = LocalCluster()
        cls.addClassCleanup(cls.cluster.close)
        for site in SITES:
            cls.cluster.start(site)
        cls.cluster.leader_site()
        with cls.cluster.client() as client:
            stock = {"kind": "stock", "price": 100}
            client.submit("instruments", [{"instrument": "ACME", **stock}, {"instrument": "FED", "feed": "q", **stock}])

    def open(self, *accounts: str, home: str = "a") -> Client:
        client = self.enterContext(self.cluster.client(home))
        client.submit("accounts", [{"account": account, "method": "rules"} for account in accounts])
        return client

    def await_heartbeat(self, stream: Stream, stale: bool) -> None:
        deadline = time.monotonic() + 90
        for event in stream:
            if isinstance(event, Heartbeat) and event.stale == stale:
                return
            self.assertLess(time.monotonic(), deadline, event)

    def test_answers_come_as_accounts_trade_and_resume_from_a_cursor_at_another_site(self) -> None:
        sender = self.open("PUSHED", "UNTRADED")

        def await_requirement(stream: AnswerStream, requirement: int) -> tuple[str | None, set[str]]:
            deadline = time.monotonic() + 90
            accounts: set[str] = set()
            for update in stream:
                accounts.update(answer.account for answer in update.accounts)
                if any(each.account == "PUSHED" and each.requirement == requirement for each in update.accounts):
                    return update.cursor, accounts
                self.assertLess(time.monotonic(), deadline, update)
            raise AssertionError("the stream ended")

        with self.cluster.client("b") as desk, desk.answers() as stream:
            self.assertIn("UNTRADED", await_requirement(stream, 0)[1])
            sender.submit("fills", [fill("PUSHED", 1, 4)])
            cursor, _ = await_requirement(stream, 100)
        sender.submit("fills", [fill("PUSHED", 2, 4)])
        with self.cluster.client("c") as desk, desk.answers(cursor=cursor) as stream:
            self.assertEqual({"PUSHED"}, await_requirement(stream, 200)[1])

    def test_nothing_is_lost_doubled_or_reordered_while_the_leaders_site_fails(self) -> None:
        buyers = [f"BUYER{number}" for number in range(4)]
        home = self.cluster.leader_site()
        client = self.open("FLIPPER", "LATE", *buyers, home=home)
        stream = client.stream()
        listed = (event for event in stream if isinstance(event, Listed))
        self.assertEqual({next(listed).shard, next(listed).shard}, {1, 2})
        stop = threading.Event()
        rounds = dict.fromkeys(["FLIPPER", *buyers], 0)

        def buy(account: str) -> None:
            while not stop.is_set():
                first = 10 * rounds[account] + 1
                acks = client.submit("fills", [fill(account, first + row, 1) for row in range(10)])
                for ack in acks:
                    self.assertIn(ack.status, ("saved", "duplicate") if ack.resent else ("saved",))
                rounds[account] += 1
                answer = known(client.read(account))
                self.assertEqual((answer.requirement, answer.incomplete), (250 * rounds[account], False))

        def flip() -> None:
            """Each fill takes the account into or out of shortfall, which the stream must tell exactly once."""
            position = 0
            for quantity, kind in itertools.cycle([(1, "enter"), (-1, "leave")]):
                if stop.is_set():
                    return
                client.submit("fills", [fill("FLIPPER", rounds["FLIPPER"] + 1, quantity)])
                for event in stream:
                    self.assertNotIsInstance(event, (Gap, Listed))
                    if isinstance(event, Changed) and event.answer.account == "FLIPPER":
                        self.assertEqual(event.kind, kind)
                        self.assertGreater(event.answer.position, position)
                        position = event.answer.position
                        break
                rounds["FLIPPER"] += 1

        def await_progress() -> None:
            before = dict(rounds)
            wait_for(
                "every thread to make progress",
                lambda: any(task.done() for task in tasks) or all(rounds[name] > before[name] + 30 for name in before),
            )

        with ThreadPoolExecutor(len(rounds)) as threads:
            tasks = [threads.submit(flip), *(threads.submit(buy, account) for account in buyers)]
            try:
                await_progress()
                killed = self.cluster.leader_site()
                self.cluster.kill(killed)
                await_progress()
                self.cluster.start(killed)
                self.cluster.leader_site()
                # The client has had time to return home. A paused process closes no connection, like a dark site.
                time.sleep(3)
                self.cluster.pause(home)
                with self.cluster.client(home) as unaware:
                    self.assertTrue(unaware.submit("fills", [fill("LATE", 1, 1)])[0].resent)
                client.observe(*unaware.read_tokens())
                await_progress()
                self.cluster.signal(home, signal.SIGCONT)
                self.cluster.leader_site()
                await_progress()
            finally:
                stop.set()
                stream.close()
            for task in tasks:
                task.result()

        for site in SITES:
            with Client([self.cluster.urls[site]], self.cluster.admin_token) as other:
                other.observe(*client.read_tokens())
                self.assertEqual(known(other.read("LATE")).requirement, 25)
                for account in buyers:
                    self.assertEqual(known(other.read(account)).requirement, 250 * rounds[account])

    def test_another_client_resumes_from_a_cursor(self) -> None:
        client = self.open("RESUMED")
        with client.stream() as stream:
            cursor = list(itertools.islice((event for event in stream if isinstance(event, Listed)), 2))[-1].cursor
        client.submit("fills", [fill("RESUMED", 1, 1)])

        with self.open(home="c").stream(cursor=cursor) as stream:
            event = next(event for event in itertools.islice(stream, 2000) if not isinstance(event, Heartbeat))

        assert isinstance(event, Changed)
        self.assertEqual((event.kind, event.answer.account, event.answer.shortfall), ("enter", "RESUMED", 25))

    def test_a_feed_makes_answers_fresh_and_leaves_out_an_impossible_price(self) -> None:
        client = self.open("HOLDER")
        client.submit("fills", [fill("HOLDER", 1, 10, "FED")])
        feed = client.feed("q")

        def read_at(price: str, stale: bool) -> Answer:
            def read() -> Answer | None:
                feed.complete_to(now())
                answer = known(client.read("HOLDER"))
                is_refused = any(reason.instrument == "FED" for reason in answer.reasons)
                return answer if (answer.stale, is_refused) == (stale, stale) else None

            feed.tick("FED", Decimal(price), now())
            return wait_for(f"the answer at {price}", read)

        with self.assertRaisesRegex(ValueError, "in the future"):
            feed.tick("FED", Decimal(51), now() + timedelta(minutes=1))
        with self.assertRaisesRegex(ValueError, "not the name"):
            feed.tick("", Decimal(51), now())
        self.assertEqual(read_at("99.01", stale=False).equity, Decimal("-9.90"))
        self.assertEqual(read_at("-5", stale=True).equity, Decimal("-9.90"))
        self.assertEqual(read_at("101", stale=False).equity, 10)
        self.assertEqual(read_at("99999999999", stale=True).equity, 10)
        for price, name in enumerate(["BRK\u2011B", "X" * 300], 102):
            feed.tick(name, Decimal(1), now())
            self.assertEqual(read_at("-5", stale=True).stale, True)
            self.assertEqual(read_at(str(price), stale=False).equity, 10 * (price - 100))

        def equity() -> Decimal:
            feed.complete_to(now())
            return known(client.read("HOLDER")).equity

        same_time = now()
        for price in (104, 101, 102):
            feed.tick("FED", Decimal(price), same_time)
        wait_for("the last price of that time", lambda: equity() == 20)
        feed.close()
        wait_for("the answer to go stale", lambda: known(client.read("HOLDER")).stale)

    def test_a_silent_node_turns_the_stream_stale(self) -> None:
        feeder = self.open()
        feeds = [feeder.feed("main"), feeder.feed("q")]
        feeds[0].tick("ACME", Decimal(100), now())
        feeds[1].tick("FED", Decimal(100), now())
        stop = threading.Event()
        self.addCleanup(stop.set)

        def vouch() -> None:
            while not stop.wait(0.01):
                for feed in feeds:
                    feed.complete_to(now())

        threading.Thread(target=vouch).start()
        stream = self.enterContext(Client([self.cluster.urls["c"]], self.cluster.admin_token)).stream()
        self.await_heartbeat(stream, stale=False)
        self.cluster.pause("c")
        try:
            self.await_heartbeat(stream, stale=True)
        finally:
            self.cluster.signal("c", signal.SIGCONT)
        self.await_heartbeat(stream, stale=False)

    def test_questions_are_answered_in_exact_decimals(self) -> None:
        name = "Zoë & Co/1?#%"
        client = self.open(name)
        client.submit("fills", [{**fill(name, 1, Decimal("0.5")), "source": "zoe"}])

        self.assertEqual(str(known(client.read(name)).shortfall), "12.50")
        self.assertIn(name, [answer.account for answer in client.shortfalls().accounts])
        self.assertIn(name, [answer.account for answer in client.export().accounts])
        forecast = client.what_if(name, cash=[{"amount": Decimal("1E+1")}])
        self.assertEqual((forecast.actual.shortfall, forecast.supposed.shortfall), (Decimal("12.5"), Decimal("2.5")))
        self.assertIsNone(client.read("NOBODY"))
        self.assertEqual(len(client.read_tokens()), 1)
        self.assertIn("tokens", client.get("/v1/tokens"))
        self.assertIn(name, [holder["account"] for holder in client.get("/v1/instruments/ACME/exposure")["accounts"]])
        path = "/v1/accounts/" + quote(name, safe="")
        self.assertEqual(client.get(path + "/detail")["shortfall"], "12.50")
        self.assertTrue(client.get(path + "/why", **{"from": 1})["stale"])

    def test_bad_requests_name_their_cause_and_change_nothing(self) -> None:
        client = self.open("CAREFUL")
        with self.assertRaisesRegex(ValueError, "no path"):
            Client([self.cluster.urls["a"] + "/v1"], self.cluster.admin_token)
        good = fill("CAREFUL", 1, 1)
        with self.assertRaisesRegex(Rejected, "row 2: price"):
            client.submit("fills", [good, {**good, "sequence": 2, "price": "ten"}])
        with self.assertRaisesRegex(ValueError, "row 1 has no time"):
            client.submit("fills", [{**good, "time": None}])
        for kind in ("marks", "exercises", "assignments"):
            with self.assertRaisesRegex(ValueError, "row 1 has no time"):
                client.submit(kind, [{"instrument": "PINE", "price": 1}])
        with self.assertRaisesRegex(ValueError, "no time zone"):
            client.submit("fills", [{**good, "time": datetime.now()}])
        self.assertEqual(known(client.read("CAREFUL")).requirement, 0)

        with Client(list(self.cluster.urls.values()), "not-a-token") as stranger:
            with self.assertRaises(Rejected) as refusal:
                list(itertools.islice(stranger.stream(), 900))
        self.assertEqual(refusal.exception.status, 401)
        with self.assertRaisesRegex(Unavailable, "closed"):
            stranger.read("CAREFUL")
