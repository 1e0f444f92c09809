"""Shard 2 loses its majority shortly before the close, with a stock at 99. It closes at 108, and the clearing house's file settles the 100 call
at 0, as it was exercised. Shard 1 keeps the short calls open and flags their writer `awaited_delivery`. Shard 2 takes the same expiry on its return, judges it by
its old mark, and lets the calls lapse for nothing. With the feed fresh at 108 again, its equal account shows no shortfall and no flag.
Right: the option stays open and flags its holder, as in shard 1.
Cause: Actions.expire asks Lapses.isDoubtful at each shard, by that shard's own marks; shard 1's judgement is not carried with the expiry.
The control stops no node."""
import threading
import time
from oprig import CONTROL, Cluster, iso, run, say, shard, today, until
from twins import buy, figures, saved, stock, twins


class Feed(threading.Thread):
    def __init__(self, c, price="99"):
        super().__init__(daemon=True)
        self.c, self.price, self.on = c, price, True
        self.start()

    def run(self):
        number, image = 0, True
        while self.on:
            number += 1
            t = iso()
            call = "0.5" if self.price == "99" else "8"
            code, _ = self.c.call(
                "a1",
                "/v1/prices",
                dict(
                    feed="main",
                    sequence=number,
                    image=image,
                    time=t,
                    ticks=[
                        dict(instrument="ELM", price=self.price, time=t),
                        dict(instrument="CALL", price=call, time=t),
                    ],
                ),
                6,
            )
            image = code != 200
            time.sleep(0.025)


def case():
    with Cluster(2) as c:
        c.up()
        saved(
            c,
            "instruments",
            stock("ELM", "99", feed="main"),
            dict(instrument="CALL", kind="call", underlying="ELM", strike="100", price="0.5", expiry=today()),
        )
        ((one, two),) = twins(c, cash="250000")
        feed = Feed(c)
        time.sleep(1)
        buy(c, (one, two), "CALL", -100, "0.5")
        if not CONTROL:
            c.kill(*shard(2))
        feed.price = "108"
        assert until(lambda: figures(c, one)["equity"] == "175000.00", 20), figures(c, one)
        feed.on = False
        feed.join()
        time.sleep(1)  # The market has closed.
        say("expiries", c.call("a1", "/v1/expiries", [dict(instrument="CALL", price="0")]))
        assert "awaited_delivery" in figures(c, one)["flags"]
        c.up()
        assert until(lambda: not c.metrics(c.leader(1)).get("undelivered_inputs"), 20)
        time.sleep(3)
        feed = Feed(c, "108")
        time.sleep(1)
        until(lambda: not figures(c, two)["stale"], 10)
        right, got = figures(c, one), figures(c, two)
        feed.on = False
        return not got["flags"] and got["holds"] != right["holds"], "shard 1 %s; shard 2 %s" % (right, got)


run(case)
