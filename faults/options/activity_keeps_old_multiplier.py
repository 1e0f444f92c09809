"""A late adjustment puts right what a fill paid, but `activity` and `why` go on showing the old figure, and list nothing for the difference.

A buys 10 calls at 20 after a split of 3 for 2, and the multiplier of 150 comes later. Cash falls by 30,000. `activity` lists one fill of -20,000.
`why` says that the call, still at 20, gained 10,000, and that `other` lost 10,000. Right: items that add up to -30,000, and no gain.
Cause: Converter books the fill again by an effect that BookingLog does not hear of. The control loads the adjustment first."""
from decimal import Decimal as D
from chain import ACTION, AFTER, BEFORE, CUT_OFF, adjust, call, in_turn, split
from desk import CONTROL, run


def case(d):
    d.stocks(BEFORE, ELM=120)
    call(d, "ELM-C90", "ELM", 90, 30)
    d.open("A", 100000, CUT_OFF)
    assert split(d, "ELM", 3, 2)
    start = d.call("/v1/accounts/A")[1]["position"]
    steps = [
        lambda: d.post(
            "fills",
            dict(source="oms", sequence=1, account="A", instrument="ELM-C90", quantity=10, price="20", time=AFTER),
        )
        or True,
        lambda: adjust(d, "ELM-C90", strike=60, multiplier=150, effective=ACTION),
    ]
    in_turn(*(steps[::-1] if CONTROL else steps))
    activity, why = (
        d.call("/v1/accounts/A/activity?from=%d" % start)[1],
        d.call("/v1/accounts/A/why?from=%d" % start)[1],
    )
    listed, moved = sum(D(item["amount"]) for item in activity["items"]), D(activity["cash_after"]["USD"]) - D(
        activity["cash_before"]["USD"]
    )
    if listed != moved:
        yield "activity lists %s, and cash moved by %s" % (listed, moved)
    if D(why["other"]["equity"]):
        yield "why puts %s under other, and %s under the call" % (
            why["other"]["equity"],
            why["instruments"][0]["equity"],
        )


run(case)
