"""A client never sees an older tag for an account.
A caller reads an account at site a, and then with ?stale=ok at site c, which is cut off. The second answer is marked stale, and has the older tag.
Right: a refusal, or a tag that is no older. Cause: over HTTP only a token tells a node what its caller has seen. The control passes the token."""
from clientrig import CONTROL, Cluster, fill, run


def case():
    with Cluster(cuttable=True) as c:
        c.stock()
        c.post("accounts", [dict(account="A", cash="1000", complete=True)])
        c.get("accounts/A", "c1")
        c.cut_c()
        c.post("fills", [fill(1, "A")])
        first = c.get("accounts/A")
        code, second = c.call("c1", "/v1/accounts/A?stale=ok" + ("&after=" + first["token"] if CONTROL else ""))
        assert code in (200, 503), second
        return code == 200 and second["position"] < first["position"], "%s, and then %s" % (first, second)


run(case)
