"""A fill for the account `a` waits in suspense, and the account `A`, which it may be meant for, is not flagged.
Right: A is incomplete. Cause: names are case-sensitive, and nothing compares them otherwise. --control sends the fill to A, in an undefined instrument."""
from rig import CONTROL, Cluster, iso, run


def main():
    with Cluster() as c:
        c.book()
        c.call(
            "/v1/fills",
            [
                dict(
                    source="v",
                    sequence=1,
                    account="A" if CONTROL else "a",
                    instrument="NEW" if CONTROL else "ELM",
                    quantity=1,
                    price="100",
                    time=iso(),
                )
            ],
        )
        return [] if c.call("/v1/accounts/A")[1]["incomplete"] else ["A is not flagged"]


run(main)
