"""A source's numbers start again within the hour, and a new fill has the figures of the old one of its number.
It is a `duplicate`, with no flag. Right: a conflict, and a flag. Cause: times count only when they are over an hour apart. --control makes that two hours."""
from rig import CONTROL, Cluster, iso, run


def main():
    with Cluster() as c:
        c.book()
        for seconds in (-7200 if CONTROL else -600, 0):
            code, reply = c.call(
                "/v1/fills",
                [
                    dict(
                        source="v",
                        sequence=1,
                        account="A",
                        instrument="ELM",
                        quantity=1,
                        price="100",
                        time=iso(seconds),
                    )
                ],
            )
        return ["the second fill passed for a repeat"] if "duplicate" in str(reply["results"]) else []


run(main)
