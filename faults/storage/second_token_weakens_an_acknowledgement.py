"""A read that passes an acknowledgement's token together with an older one can miss a fill that the acknowledgement's token alone would show.

Promise (docs/promises.md): a read with no token "sees all that anyone had saved or seen when it began. An acknowledgement's token covers as much, even
for a repeat". docs/http.md: ?after= may repeat, and the read is no older than any of the tokens.

Cause: AckTokens.covering leaves position 0 for a shard that the call did not go to, and counts on the next read to check with the leader. Token.merge
replaces that 0 by the older token's position, so the read is local. The mark that would outlast a merge is set only if the call passed a token.

Two shards. A caller has an old read token. While site c is cut off, a fill for shard 2 is saved, and then the caller's own for shard 1. The caller reads the
first account at site c with both tokens. --control passes only the acknowledgement's, and gets 503.
"""
from corerig import CONTROL, Cluster, fills, run, shard_of


def case():
    with Cluster(2) as c:
        c.proxy()
        c.up()
        one, two = (next(n for n in ("N%d" % i for i in range(99)) if shard_of(n, 2) == s) for s in (1, 2))
        c.book([one, two])
        old = c.get("/v1/accounts/" + two, "c2")["token"]
        c.cut("ac", "ca", "bc", "cb")
        c.post("fills", fills(1, 1, two, quantity=500))
        acked = c.post("fills", fills(2, 1, one))["token"]
        code, answer = c.call("c2", "/v1/accounts/%s?after=%s" % (two, acked) + ("" if CONTROL else "&after=" + old))
        return code == 200 and float(answer["requirement"]) == 0, "with %s and %s the read got %s %s" % (
            acked,
            "no other" if CONTROL else old,
            code,
            answer,
        )


run(case)
