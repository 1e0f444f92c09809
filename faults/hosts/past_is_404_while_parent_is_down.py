"""After a reshard, a question about a moved account's past gets 404 while the parent shard is down. 404 is also the reply for "there was no such account", and
means that the request is wrong, so no client tries again. The same request succeeds once the parent is back.
Promise: 404 means that "the request is wrong", and 503 "try again, anywhere" (http.md). A fault "may cost time, but never a right answer" (promises.md, Heals).
Cause: Forks.passesToParent turns every failure of the parent, UNAVAILABLE included, into NOT_FOUND. Forks.parentOf does the same for statements, by way of StorageException.
--control leaves the parent up."""
from deskrig import account, grow
from hostrig import CONTROL, Cluster, run, until


def case():
    with Cluster() as c:
        c.up()
        names = ["A%d" % i for i in range(8)]
        for name in names:
            account(c, name)
        position = c.answer("A0")["position"]
        grow(c, 2)
        moved = next(name for name in names if c.answer(name)["shard"] == 2)
        path = "/v1/accounts/%s?at=%d" % (moved, position)
        c.get(path, "c2")
        if not CONTROL:
            c.kill("a1", "b1")
        replies = [c.call("c2", path, timeout=40) for _ in range(2)]
        c.up()
        assert until(lambda: c.call("c2", path)[0] == 200, 30)
        return any(code not in (200, 503) for code, _ in replies), str(replies[-1])[:330]


run(case)
