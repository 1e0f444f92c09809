"""The choice of a site, and long calls."""

import itertools
import unittest

from shortfall import Changed, Client
from stand_in import StandIn, answer


class SitesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.home, self.away = StandIn(self), StandIn(self)
        self.away.answer = answer(2, short=True)
        self.client = self.enterContext(Client([self.home.url, self.away.url], "secret"))

    def position_read(self) -> int:
        found = self.client.read("A")
        assert found is not None
        return found.position

    def test_a_read_leaves_a_site_that_is_cut_off(self) -> None:
        self.home.turn_stale("out_of_touch", is_ready=False)

        self.assertEqual((self.position_read(), self.position_read(), self.home.reads), (2, 2, 1))

    def test_so_does_a_stream(self) -> None:
        self.away.events.put(("enter", self.away.answer))
        stream = self.client.stream()
        next(event for event in stream if event.cursor)
        self.home.turn_stale("out_of_touch", is_ready=False)

        self.assertTrue(any(isinstance(event, Changed) for event in itertools.islice(stream, 600)))

    def test_a_stale_answer_is_given_if_no_site_does_better(self) -> None:
        for node in self.home, self.away:
            node.turn_stale("out_of_touch", is_ready=False)

        self.assertTrue(self.client.shortfalls().stale)
        self.assertTrue(self.client.shortfalls().stale)
        self.assertEqual(self.away.reads, 1)

    def test_a_ready_node_is_not_left_for_a_shard_that_is_down(self) -> None:
        self.home.turn_stale("shard_silent", is_ready=True)

        self.assertEqual((self.client.shortfalls().stale, self.away.reads), (True, 0))

    def test_an_upload_may_take_seconds(self) -> None:
        [ack] = self.client.submit("accounts", [{"account": "A" * 3 * self.home.bytes_per_s}])

        self.assertEqual((ack.status, ack.resent), ("saved", False))

    def test_a_list_says_that_it_is_incomplete(self) -> None:
        self.home.answer = answer(1, incomplete=True)

        listed = self.client.shortfalls()

        self.assertEqual((listed.incomplete, listed.doubtful_total), (True, 7))

    def test_any_get_counts_the_way_back(self) -> None:
        self.home.freshness = {**self.home.freshness, "price_age_ms": 250}

        exposure = self.client.get("/v1/instruments/X/exposure")

        for part in exposure, exposure["accounts"][0]:
            self.assertEqual((part["stale"], part["reasons"][0]["reason"]), (True, "slow_call"))
