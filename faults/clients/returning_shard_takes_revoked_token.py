"""A token is revoked while shard 1 is away, so only shard 2 has that.
But shard 1 takes the token's fills as soon as it has a leader.
A (a race, one fault): shard 1 was paused, and shard 2 is up throughout. It takes them until the revocation is carried over.
B: shard 1 is restarted while shard 2 is down. It takes them for as long as that lasts. Shard 2 in the same place answers 503.
Promise: K6, K7; operations.md, "From then on the token's calls fail". In the control shard 1 is up for each revocation."""
import http.client
import json
import threading
import time
from clientrig import CONTROL, Cluster, fill, run, until

FIRST, SECOND = ("a1", "b1", "c1"), ("a2", "b2", "c2")


def case():
    with Cluster(shards=2) as c:
        c.stock()
        (one, two), _ = c.accounts(2)
        secrets = [c.post("tokens", dict(name=name, roles=["fills"], sources=["*"]))["secret"] for name in "tu"]
        numbers = iter(range(10**9))

        def revoke(name):
            # The short timeout is meant for the shard that is away, and on a slow machine the other may miss it too.
            until(lambda: c.cli("token", "revoke", name, "--timeout", "2")[0] == 0, 120, name + " was not revoked")

        def send_for(seconds, secret, account):
            def send(node):
                while time.time() < end:
                    link = http.client.HTTPConnection("127.0.0.1", c.port(node), timeout=3)
                    try:
                        body = json.dumps([fill(next(numbers), account)])
                        link.request("POST", "/v1/fills", body, {"Authorization": "Bearer " + secret})
                        link.getresponse().read()
                    except (OSError, http.client.HTTPException):
                        pass
                    link.close()
                    time.sleep(0.005)

            end = time.time() + seconds
            threads = [threading.Thread(target=send, args=(node,)) for node in FIRST]
            for step in threading.Thread.start, threading.Thread.join:
                for thread in threads:
                    step(thread)

        if not CONTROL:
            c.pause(*FIRST)
        revoke("t")
        c.resume(*FIRST)
        send_for(3, secrets[0], one)

        if CONTROL:
            revoke("u")
        c.stop(*FIRST)
        if not CONTROL:
            revoke("u")
        c.stop(*SECOND)
        for node in FIRST:
            c.start(node)
        send_for(12, secrets[1], two)
        c.up()
        a, b = c.holding(one), c.holding(two)
        return a + b > 0, f"fills booked after `revoke` had returned: {a:.0f} in A, {b:.0f} in B"


run(case)
