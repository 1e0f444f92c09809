"""The order of one client's answers, against a stand-in for a node."""

import json
import os
import threading
import unittest
import warnings
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest.mock import patch

from shortfall import Answer, Client, Unavailable
from shortfall.session import Session

FRESH = {"price_age_ms": 0, "stale": False, "reasons": []}


class OrderTest(unittest.TestCase):
    def setUp(self) -> None:
        self.enterContext(patch("shortfall.client.SILENCE_S", 600))
        self.position = 1
        self.before_reply: list[Callable[[], object]] = []
        test = self

        class Node(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self) -> None:
                body = test.reply_to(self.path, self.client_address[1]).encode()
                if test.before_reply:
                    test.before_reply.pop()()
                self.send_response_only(200)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            def do_POST(self) -> None:
                self.rfile.read(int(self.headers["Content-Length"]))
                self.do_GET()

        server = ThreadingHTTPServer(("127.0.0.1", 0), Node)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        self.client = Client([f"http://127.0.0.1:{server.server_port}"], "secret")
        self.addCleanup(self.client.close)

    def reply_to(self, path: str, port: int) -> str:
        """An answer's epoch is the caller's port, which tells its connections apart."""
        if "stream" in path:
            beats = (json.dumps({**FRESH, "sent_ms": 0, "token": f"t1-c-{at}"}) for at in (9, 0))
            return "".join(f"id: {number}\nevent: heartbeat\ndata: {beat}\n\n" for number, beat in enumerate(beats))
        answer: dict[str, object] = {
            **FRESH,
            **dict.fromkeys(("equity", "requirement", "excess", "shortfall"), "0"),
            **{"incomplete": False, "overridden": False, "account": "A", "time": "2027-01-05T00:00:00+00:00"},
            **{"shard": 1, "position": self.position, "epoch": port, "token": f"t1-c-{self.position}"},
        }
        if "what-if" in path:
            actual: dict[str, object] = {**answer, "stale": True}
            return json.dumps({**answer, "actual": actual, "supposed": answer, "without_proposal": answer})
        return json.dumps({**answer, "accounts": [answer], "total": 1})

    def read(self) -> Answer:
        answer = self.client.read("A")
        assert answer is not None
        return answer

    def test_an_overtaken_call_gives_the_newer_answer(self) -> None:
        def overtake() -> None:
            self.position += 1
            self.read()

        for call in (self.read, lambda: self.client.shortfalls().accounts[0]):
            self.before_reply.append(overtake)

            late = call()

            self.assertEqual(late.position, self.position)

    def test_no_call_takes_on_the_staleness_of_a_what_ifs_proposal(self) -> None:
        def overtake() -> None:
            self.position += 1
            self.client.what_if("A")

        for call in (self.read, lambda: self.client.shortfalls().accounts[0]):
            self.before_reply.append(overtake)

            with patch("shortfall.answers.FRESH_MS", 600_000):
                late = call()

            self.assertEqual((late.position, late.stale), (self.position, False))

    def test_a_stream_never_takes_the_token_back(self) -> None:
        with self.client.stream() as stream:
            next(event for event in stream if event.cursor == "1")

        self.assertEqual(self.client.read_tokens(), ["t1-c-9"])

    def test_observed_tokens_merge_and_bad_ones_change_nothing(self) -> None:
        self.client.observe("t1-c-10", "t1-c-z-5_", "t1-c-1-7")
        for token in ("nonsense", "t1-other-zz"):
            self.assertRaises(ValueError, self.client.observe, token)

        self.assertEqual(self.client.read_tokens(), ["t1-c-10-7_"])

    def test_only_a_later_call_settles_a_check_with_the_leader(self) -> None:
        session = Session()
        earlier = session.version()
        session.advance("t1-c-5_")

        session.advance("t1-c-6", earlier)
        self.assertEqual(session.tokens(), ["t1-c-6_"])
        session.advance("t1-c-6", session.version())
        self.assertEqual(session.tokens(), ["t1-c-6"])

    def test_a_forked_child_has_its_own_connections_and_no_stream(self) -> None:
        stream = self.client.stream()
        next(event for event in stream if event.cursor == "1")
        stream.close()
        port = self.read().epoch
        with warnings.catch_warnings():
            warnings.simplefilter("ignore", DeprecationWarning)
            child = os.fork()
        if child == 0:
            try:
                self.assertNotEqual(self.read().epoch, port)
                self.assertRaises(Unavailable, next, stream)
                os._exit(0)
            finally:
                os._exit(1)

        self.assertEqual(os.waitpid(child, 0)[1], 0)
