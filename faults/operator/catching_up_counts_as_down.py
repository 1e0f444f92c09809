"""A node that has not caught up since its start refuses a `read` token at /metrics, so a scraper counts it as down.
Right: it serves its metrics. --control lets it catch up."""
from oprig import CONTROL, Cluster, run, shard, until


def case():
    with Cluster() as c:
        c.up().book()
        token = c.post("tokens", dict(name="scraper", roles=["read"]), accept=(200, 201))["secret"]
        assert until(lambda: c.call("c1", "/metrics", token=token)[0] == 200, 10)
        c.kill(*shard(1))
        c.start("c1")
        assert until(lambda: c.call("c1", "/healthz")[0] == 200, 30)
        if CONTROL:
            c.up()
        served = until(lambda: c.call("c1", "/metrics", token=token)[0] == 200, 5)
        return not served, "/metrics gives %s" % c.call("c1", "/metrics", token=token)[0]


run(case)
