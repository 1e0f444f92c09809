"""B12, http.md's envelope (minor). A cut-off site says flatly "there is no instrument" (400, no tag, no stale mark) for exposure, stress and what-if,
about an instrument that is saved and held. For an account it rightly gives 503. Cause: Queries turns only NOT_FOUND into unavailable when out of touch.
Right: 503, or a reply marked stale. The control has no cut."""
import time
from clientrig import CONTROL, Cluster, fill, run


def case():
    with Cluster(cuttable=True) as c:
        c.post("accounts", [dict(account="A", cash="1000")])
        c.get("accounts/A", "c1")
        if not CONTROL:
            c.cut_c()
        time.sleep(1)
        c.stock()
        c.post("fills", [fill(1, "A", 100)])
        time.sleep(1)
        shock = dict(prices=[dict(instrument="ELM", price="1")])
        seen = [
            c.call("c1", "/v1/%s?stale=ok" % path, body)
            for path, body in (("instruments/ELM/exposure", None), ("stress", shock), ("accounts/A/what-if", shock))
        ]
        assert all(code for code, _ in seen)
        return any(code in (400, 404) for code, _ in seen), str([(code, reply.get("error")) for code, reply in seen])


run(case)
