"""The order of a stream's events and its client's reads."""

import itertools
import unittest

from shortfall import Changed, Client, Heartbeat, Listed
from shortfall.events import Event
from stand_in import StandIn, answer


class StreamOrderTest(unittest.TestCase):
    """The account was read as solvent at position 15 before the stream began."""

    def setUp(self) -> None:
        self.node = StandIn(self)
        self.client = self.enterContext(Client([self.node.url], "secret"))
        self.node.answer = answer(15)
        self.client.read("A")
        self.stream = self.client.stream(cursor="old")

    def next_news(self) -> Event:
        return next(event for event in itertools.islice(self.stream, 600) if not isinstance(event, Heartbeat))

    def next_change(self) -> tuple[str, int, str | None]:
        event = self.next_news()
        assert isinstance(event, Changed)
        return event.kind, event.answer.position, event.cursor

    def hide_an_entry(self) -> None:
        self.node.events.put(("enter", answer(10, short=True)))
        self.assertEqual(self.next_change(), ("leave", 15, None))

    def test_an_overtaken_event_has_the_newer_answer(self) -> None:
        self.hide_an_entry()
        self.node.events.put(("update", answer(11, short=True)))
        self.node.events.put(("leave", answer(12)))

        self.assertEqual(self.next_change(), ("leave", 15, "c"))

    def test_so_has_one_that_any_get_has_overtaken(self) -> None:
        self.node.answer = answer(20, short=True)
        self.client.get("/v1/instruments/X/exposure")
        self.node.events.put(("enter", answer(18, short=True)))

        self.assertEqual(self.next_change(), ("enter", 20, "c"))

    def test_a_hidden_shortfall_is_reported_when_it_returns_though_the_node_says_nothing(self) -> None:
        self.hide_an_entry()
        self.node.answer = answer(16, short=True)

        self.assertEqual(self.next_change(), ("enter", 16, "c"))

    def test_so_is_one_that_returns_with_a_change_of_its_flag(self) -> None:
        self.hide_an_entry()
        self.node.events.put(("flag", answer(20, short=True, incomplete=True)))

        self.assertEqual(self.next_change(), ("enter", 20, "c"))

    def test_so_is_one_that_was_left_off_a_list(self) -> None:
        listed = answer(10, short=True)
        self.node.events.put(("list", {**listed, "accounts": [listed], "doubtful": []}))
        self.assertEqual(self.next_news(), Listed(None, 1, (), ()))
        self.node.answer = answer(16, short=True)

        self.assertEqual(self.next_change(), ("enter", 16, "c"))
