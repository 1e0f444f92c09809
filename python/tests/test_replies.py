"""How replies are read."""

import unittest
from unittest.mock import Mock, patch

from shortfall.answer_stream import AnswerStream
from shortfall.answers import UNKNOWN_AGE_MS, freshness_of
from shortfall.follower import Received, server_sent_events
from shortfall.node_clock import NodeClock


class RepliesTest(unittest.TestCase):
    def test_the_way_back_counts_toward_the_age(self) -> None:
        reply = {"price_age_ms": 125, "stale": False, "reasons": []}

        in_time, late = freshness_of(reply, 0.125), freshness_of(reply, 0.1251)

        self.assertEqual((in_time.price_age_ms, in_time.stale), (250, False))
        self.assertEqual((late.price_age_ms, late.stale, late.reasons[0].reason), (251, True, "slow_call"))

    def test_an_update_that_has_waited_for_a_slow_subscriber_is_stale(self) -> None:
        heartbeat = {"accounts": [], "stale": False, "reasons": [], "token": "t1-c-1"}
        follower = self.enterContext(patch("shortfall.answer_stream.Follower")).return_value
        self.enterContext(patch("shortfall.answer_stream.time")).monotonic.return_value = 100.0
        follower.take.side_effect = [Received("answers", "c", heartbeat, sent_at) for sent_at in (99.7, 99.8)]
        stream = AnswerStream(Mock(), Mock(), Mock(), None)

        late, in_time = next(stream), next(stream)

        self.assertEqual((late.stale, [each.reason for each in late.reasons]), (True, ["slow_call"]))
        self.assertEqual((in_time.stale, in_time.reasons), (False, ()))

    def test_an_unknown_age_stays_unknown(self) -> None:
        reply = {"price_age_ms": UNKNOWN_AGE_MS, "stale": True, "reasons": []}

        self.assertEqual(freshness_of(reply, 3).price_age_ms, UNKNOWN_AGE_MS)

    def test_events_may_be_split_anywhere_and_a_cut_one_is_dropped(self) -> None:
        text = 'id: 1\ndata: {"a": "é"}\n\nid: 2\ndata: {}\n\nid: 3\ndata: {}\n'.encode()
        for cut in range(len(text)):
            events = list(server_sent_events([text[:cut], text[cut:]]))

            self.assertEqual(events, [{"id": "1", "data": '{"a": "é"}'}, {"id": "2", "data": "{}"}])

    def test_heartbeats_behind_a_backlog_are_as_old_as_they_have_waited(self) -> None:
        for answered_at in (100.01, 102.9):
            clock = NodeClock(100, answered_at)
            for sent_ms in range(50, 3000, 50):
                sent_at = clock.sent_at(sent_ms, 103 + sent_ms / 100_000)

                self.assertAlmostEqual(sent_at, 100 + sent_ms / 1000, delta=0.002)

    def test_a_slow_handshake_ages_a_stream_only_until_it_is_steady(self) -> None:
        clock = NodeClock(100, 100.8)
        arrivals = {sent_ms: 100.8 + sent_ms / 1000 for sent_ms in range(50, 500, 50)}

        delays = [arrived_at - clock.sent_at(sent_ms, arrived_at) for sent_ms, arrived_at in arrivals.items()]

        self.assertAlmostEqual(delays[0], 0.8, delta=0.002)
        self.assertAlmostEqual(delays[-1], 0, delta=0.002)
