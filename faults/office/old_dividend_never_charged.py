"""A dividend that is loaded late is paid if "the statements since the ex time show that they lacked it too". But a shard keeps what
statements showed for only 7 days. A dividend that went ex before that is `saved`, and is neither paid nor charged, though every statement agreed
to the cent without it. Nothing is flagged.

Short 20,000 shares, with a dividend of 1 that went ex 12 days ago and statements of 11, 10 and 1 days ago. Equity 300,000. Right: 280,000, or a flag.
Cause: BookedBreaks.closed drops the line by which ofCashSince knows the account's breaks, and such an account is passed over.
The control has the ex time 5 days ago, with statements of 4, 3 and 1 days ago."""
from desk import CONTROL, at, run, wrong


def case(d):
    ex = 5 if CONTROL else 12
    d.stocks(at(1, "21:00"), ELM=50)
    d.open("A", 1300000, at(ex + 1, "21:00"), ELM=-20000)
    for ago in (ex - 1, ex - 2, 1):
        code, out = d.apply(
            "account,instrument,quantity\nA,ELM,-20000\n", "account,amount\nA,1300000\n", at(ago, "21:00")
        )
        assert code == 0 and "0 breaks" in out
    code, _ = d.load("dividends", "source,sequence,instrument,amount,ex_time\nactions,1,ELM,1,%s\n" % at(ex, "14:30"))
    yield wrong(d.see("A"), 280000 if code == 0 else 300000, "after the dividend")


run(case)
