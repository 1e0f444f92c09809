"""Yesterday's `instruments` file is loaded again after today's has raised a rate, and the old rate returns.
Right: a requirement of 25,000, or a flag. The control does not load it again."""
from chain import CUT_OFF
from desk import CONTROL, run


def case(d):
    old = "instrument,kind,price,feed,long_rate\nELM,stock,50,manual,0.25\n"
    d.must("instruments", old)
    d.open("A", 0, CUT_OFF, ELM=1000)
    d.must("instruments", "instrument,long_rate\nELM,0.5\n")
    if not CONTROL:
        d.load("instruments", old)
    seen = d.see("A")
    if seen["requirement"] != 25000 and not seen["flags"]:
        yield "the requirement is %s, not 25000" % seen["requirement"]


run(case)
