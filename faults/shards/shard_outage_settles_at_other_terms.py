"""A settlement has one outcome in every shard. It is accepted while shard 2 is down, before an announced split, adjustment or dividend.
Shard 2 returns after that action's time. See outage.py."""
from outage import twins
from rig import run_script

run_script(
    lambda control: twins(
        control,
        lambda S, O, T: [
            (
                "a stock is bought out at 105 before its 2 for 1 split",
                S[0],
                "rules",
                ("splits", dict(source="ca", sequence=1, instrument=S[0], new_shares=2, old_shares=1, effective=T)),
                ("expiries", dict(instrument=S[0], price="105")),
            ),
            (
                "an option is settled at 10 before its multiplier goes to 150",
                O[1],
                "rules",
                ("adjustments", dict(instrument=O[1], effective=T, multiplier="150")),
                ("expiries", dict(instrument=O[1], price="10")),
            ),
            (
                "a stock is bought out before it goes ex",
                S[2],
                "rules",
                ("dividends", dict(source="ca", sequence=2, instrument=S[2], amount="2", ex_time=T)),
                ("expiries", dict(instrument=S[2], price="105")),
            ),
        ],
    )
)
