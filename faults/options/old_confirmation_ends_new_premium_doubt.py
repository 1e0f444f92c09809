"""A future was confirmed once. Later an account on shard 2 opens with options on it, and is flagged `opened_premium`. The old file of
confirmations is loaded again: it is saved anew and ends the flag, which nobody has looked at.
Right (csv.md, loading again doubles nothing): the flag stands, as it does on shard 1. The control's account is on shard 1."""
from chain import CUT_OFF
from desk import CONTROL, day, run

OLD = "instrument,operator,reason\nBUND,ann,the price is right\n"


def case(d):
    d.post(
        "instruments",
        dict(instrument="BUND", kind="future", price="130", multiplier="1000", contract_margin="3000", feed="manual"),
    )
    d.post(
        "instruments",
        dict(
            instrument="CALL", kind="call", price="2", underlying="BUND", strike="130", expiry=day(-60), feed="manual"
        ),
    )
    d.must("confirmations", OLD)
    names = ["A%d" % n for n in range(12)]
    for name in names:
        d.open(name, 100000, CUT_OFF)
    account = next(name for name in names if d.call("/v1/accounts/" + name)[1]["shard"] == (1 if CONTROL else 2))
    d.post("positions", dict(account=account, instrument="CALL", quantity=10, as_of=CUT_OFF))
    assert d.see(account)["flags"] == ["opened_premium"]
    d.load("confirmations", OLD)
    if not d.see(account)["flags"]:
        yield "a confirmation from before the opening has ended its doubt"


run(case, shards=2)
