"""Over a whole split, `why` pairs options by their OSI symbols, which the split has given to other contracts.

A is long 10 calls at 100 and short 3 at 50. ELM splits 2 for 1, and no value moves. `why` says that the 50 call gained 41,000, the 25 call lost 21,000
and the 100 call lost 20,000. Right: no instrument's equity moved.
Cause: Movers keep the earlier parts by name, and look that name up afterwards. The control's options have names that are not OSI symbols."""
from decimal import Decimal as D
from chain import BEFORE, CUT_OFF, call, osi, split
from desk import CONTROL, run


def case(d):
    low, high = ("ELM-A", "ELM-B") if CONTROL else (osi("ELM", 50), osi("ELM", 100))
    d.stocks(BEFORE, ELM=120)
    call(d, low, "ELM", 50, 70)
    call(d, high, "ELM", 100, 20)
    d.open("A", 50000, CUT_OFF, **{high: 10, low: -3})
    start = d.call("/v1/accounts/A")[1]["position"]
    assert split(d, "ELM", 2, 1)
    code, why = d.call("/v1/accounts/A/why?from=%d" % start)
    assert code == 200 and why["before"]["equity"] == why["after"]["equity"], why
    moved = {row["instrument"]: row["equity"] for row in why["instruments"] if D(row["equity"])}
    if moved:
        yield "no value moved, but `why` gives %s" % moved


run(case)
