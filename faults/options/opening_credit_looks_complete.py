"""An account opens with the proceeds of its short sales, and its positions are still to come. Meanwhile it shows all that cash as excess.
Right: equity 10,000, or a flag. The control loads the positions before it reads."""
from chain import BEFORE, CUT_OFF
from desk import CONTROL, run, wrong


def case(d):
    d.stocks(BEFORE, ELM=50)
    d.must("accounts", "account,cash\nA,510000\n", "--as-of", CUT_OFF)
    if CONTROL:
        d.must("positions", "account,instrument,quantity\nA,ELM,-10000\n", "--as-of", CUT_OFF)
    yield wrong(d.see("A"), 10000, "between the two files")


run(case)
