"""What the desk's scripts add to hostrig.py: short ways to send inputs, and a link that can be cut."""
import itertools
import threading
import urllib.parse

import socket
import time
from hostrig import FOREVER, iso, tally, until

HOUR = 3600
numbers = itertools.count(1)


def quoted(text):
    return urllib.parse.quote(text, safe="")


def numbered(**row):
    return dict(row, source="v", sequence=next(numbers))


def save(c, kind, row):
    reply = c.post(kind, [row])
    assert set(tally(reply)) <= {"saved", "duplicate"}, (kind, row, reply)
    return row


def instrument(c, name, price, **more):
    save(
        c,
        "instruments",
        {**dict(instrument=name, kind="stock", price=str(price), feed="manual", good_until=FOREVER), **more},
    )


def account(c, name, cash=100000, **more):
    save(c, "accounts", dict(account=name, cash=str(cash), complete=True, as_of=iso(-100 * HOUR), **more))


def fill(c, name, what, quantity, price, at=None):
    return save(
        c, "fills", numbered(account=name, instrument=what, quantity=quantity, price=str(price), time=at or iso())
    )


def grow(c, shards):
    """Adds shards by the steps for real hosts."""
    old, new = c.reshard(shards)
    c.start(*new)
    for n in new:
        assert until(lambda: "ready for the fork" in c.log(n), 40), c.log(n)
    c.hand_out(*old)
    time.sleep(2)
    c.up()


class Link:
    """Passes one loopback port's connections on to another, until it is cut."""

    def __init__(self, port, target):
        self.server, self.target, self.open = socket.create_server(("127.0.0.1", port), backlog=200), target, []
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            try:
                near = self.server.accept()[0]
            except OSError:
                return
            try:
                far = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                near.close()
                continue
            self.open += [near, far]
            for pair in ((near, far), (far, near)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.pump, args=pair, daemon=True).start()

    def pump(self, source, sink):
        try:
            while data := source.recv(65536):
                sink.sendall(data)
        except OSError:
            pass
        self.end(source, sink)

    def end(self, *sockets):
        for s in sockets:
            try:
                s.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    def cut(self):
        self.end(self.server)
        self.server.close()
        time.sleep(0.1)
        self.end(*self.open)
