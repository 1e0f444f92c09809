"""A file says that a dividend of 4% is special, so the clearing house lowers the strikes. The options keep their terms, and nobody is flagged.
Right: a flag, or a refusal. The control's dividend is 6%."""
from chain import ACTION, BEFORE, CUT_OFF, call
from desk import CONTROL, run


def case(d):
    d.stocks(BEFORE, ELM=100)
    call(d, "ELM-C", "ELM", 90, 12)
    d.open("A", 0, CUT_OFF, **{"ELM-C": 10})
    code, _ = d.load(
        "dividends",
        "source,sequence,instrument,amount,ex_time,Type\nactions,1,ELM,%d,%s,Special\n" % (6 if CONTROL else 4, ACTION),
    )
    if code == 0 and not d.see("A")["flags"]:
        yield "the option keeps its strike with no flag"


run(case)
