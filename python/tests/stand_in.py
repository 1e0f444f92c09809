"""A stand-in for a node, whose replies and events a test chooses."""

import json
import queue
import threading
import time
import unittest
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from unittest.mock import patch

from shortfall.answers import Json

FRESH: Json = {"price_age_ms": 0, "stale": False, "reasons": []}


def answer(position: int, *, short: bool = False, incomplete: bool = False) -> Json:
    return {
        **FRESH,
        **dict.fromkeys(("equity", "requirement", "excess"), "0"),
        **{"shortfall": "5" if short else "0", "incomplete": incomplete, "overridden": False},
        **{"account": "A", "time": "2027-01-05T00:00:00+00:00"},
        **{"shard": 1, "position": position, "epoch": position, "token": f"t1-c-{position}"},
    }


class StandIn:
    def __init__(self, test: unittest.TestCase) -> None:
        # No stand-in goes dark. A client that left one for being slow would lose its queued events.
        for limit in "client.SILENCE_S", "follower.SILENCE_S", "sites.PROBE_S":
            test.enterContext(patch(f"shortfall.{limit}", 60))
        self.answer = answer(1)
        self.freshness = FRESH
        self.is_ready = True
        self.reads = 0
        self.bytes_per_s = 8_000_000
        self.events: queue.Queue[tuple[str, Json]] = queue.Queue()
        node = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def handle(self) -> None:
                with suppress(OSError):
                    super().handle()

            def do_GET(self) -> None:
                if "stream" in self.path:
                    self.stream()
                elif "readyz" in self.path:
                    self.reply({}, 200 if node.is_ready else 503)
                else:
                    node.reads += 1
                    own = {**node.answer, **node.freshness}
                    self.reply({**own, "accounts": [own], "total": 1, "doubtful_total": 7})

            def do_POST(self) -> None:
                unread = int(self.headers["Content-Length"])
                while block := self.rfile.read(min(unread, 1 << 18)):
                    unread -= len(block)
                    time.sleep(len(block) / node.bytes_per_s)
                self.reply({"results": [{"status": "saved"}]})

            def reply(self, data: Json, status: int = 200) -> None:
                body = json.dumps(data).encode()
                self.send_response_only(status)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            def stream(self) -> None:
                self.send_response_only(200)
                self.send_header("Transfer-Encoding", "chunked")
                self.end_headers()
                while True:
                    try:
                        kind, data = node.events.get(timeout=0.02)
                    except queue.Empty:
                        kind, data = "heartbeat", {**node.freshness, "sent_ms": 0, "token": "t1-c-0"}
                    text = f"id: c\nevent: {kind}\ndata: {json.dumps(data)}\n\n"
                    self.wfile.write(f"{len(text):x}\r\n{text}\r\n".encode())

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        test.addCleanup(server.server_close)
        test.addCleanup(server.shutdown)
        self.url = f"http://127.0.0.1:{server.server_port}"

    def turn_stale(self, reason: str, *, is_ready: bool) -> None:
        self.is_ready = is_ready
        self.freshness = {**FRESH, "stale": True, "reasons": [{"reason": reason, "flag": "stale", "message": ""}]}
