"""After a change of symbol "inputs may use either name". A fill that is sent again under the other name is a `duplicate`.
An exercise is a `conflict`: the load exits with 1, and a sound account is flagged until somebody dismisses that.
Right: `duplicate`. Cause: Deliveries takes the fingerprint from the spelling, not from the instrument. The control repeats the old name."""
from chain import BEFORE, CUT_OFF, call, deliver
from desk import CONTROL, run


def case(d):
    d.stocks(BEFORE, ELM=120)
    call(d, "ELM-C100", "ELM", 100, 20)
    d.open("A", 0, CUT_OFF, **{"ELM-C100": 10})
    assert deliver(d, "exercises", "A", "ELM-C100", 5)
    d.must("symbol-changes", "instrument,new_symbol\nELM-C100,ELMX-C100\n")
    taken = deliver(d, "exercises", "A", "ELM-C100" if CONTROL else "ELMX-C100", 5)
    seen = d.see("A")
    if not taken or seen["flags"] or seen["held"].get("ELM") != 500:
        yield "the same exercise under the new name is not a duplicate"


run(case)
