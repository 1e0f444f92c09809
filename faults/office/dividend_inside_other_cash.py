"""A dividend's payment is loaded as cash, less a fee of 25. It matches no dividend, so the account has both, with no flag.
Right: equity 239,975, or a flag. The control loads only the fee."""
from desk import CONTROL, at, run, wrong


def case(d):
    d.stocks(at(3, "21:00"), ELM=50)
    d.open("A", -760000, at(3, "21:00"), ELM=20000)
    d.must("dividends", "source,sequence,instrument,amount,ex_time\nactions,1,ELM,1,%s\n" % at(2, "14:30"))
    d.must(
        "cash", "source,sequence,account,amount,time\nbank,1,A,%d,%s\n" % (-25 if CONTROL else 19975, at(1, "15:00"))
    )
    yield wrong(d.see("A"), 239975, "after the pay date")


run(case)
