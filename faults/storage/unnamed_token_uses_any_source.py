"""A fills token that names no source, which is the default, can move cash under another venue's source, and so take its numbers.
Right: 403, and the first venue's next fill is saved. Cause: a scope is optional, as programs issue tokens without one. --control gives the token a scope."""
from rig import CONTROL, Cluster, run


def main():
    with Cluster() as c:
        c.book()
        assert c.fill(1, "one")[0] == 200
        token = c.call("/v1/tokens", dict(name="venue-2", roles=["fills"], sources=["two"] if CONTROL else []))[1][
            "secret"
        ]
        code = c.call("/v1/cash", [dict(source="one", sequence=2, account="A", amount="-1")], token=token)[0]
        return [] if code == 403 else ["venue-2 took number 2 of the source one"]


run(main)
