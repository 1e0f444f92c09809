"""Terms and vectors have one outcome in every shard. They are accepted while shard 2 is down, before an announced split or adjustment.
Shard 2 returns after that action's time. See outage.py."""
from outage import twins
from rig import run_script

run_script(
    lambda control: twins(
        control,
        lambda S, O, T: [
            (
                "liquid_quantity is set before a 2 for 1 split",
                S[0],
                "rules",
                ("splits", dict(source="ca", sequence=1, instrument=S[0], new_shares=2, old_shares=1, effective=T)),
                ("instruments", dict(instrument=S[0], liquid_quantity=50, addon_rate="0.1")),
            ),
            (
                "a vector is loaded before the multiplier goes to 150",
                O[1],
                "portfolio",
                ("adjustments", dict(instrument=O[1], effective=T, multiplier="150")),
                (
                    "scenarios",
                    dict(
                        instrument=O[1],
                        underlying_price="100",
                        **{f"{way}{k}": str(k if way == "up" else -k) for way in ("down", "up") for k in range(1, 6)},
                    ),
                ),
            ),
        ],
    )
)
