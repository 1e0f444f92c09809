"""An account opens from two files of positions, both with the cut-off. One is loaded again without it, and all its rows are duplicates.
A trade from after the cut-off then flags the account `undated_opening`, which 0.4.0 did not.
Right: no flag. The control has both positions in one file."""
from chain import BEFORE, CUT_OFF, LATER
from desk import CONTROL, run

HEADER, ELM, OAK = "account,instrument,quantity\n", "A,ELM,10\n", "A,OAK,10\n"


def case(d):
    d.stocks(BEFORE, ELM=50, OAK=50)
    d.must("accounts", "account,cash\nA,1000\n", "--as-of", CUT_OFF)
    files = [ELM + OAK] if CONTROL else [ELM, OAK]
    for rows in files:
        d.must("positions", HEADER + rows, "--as-of", CUT_OFF)
    for rows in files:
        d.must("positions", HEADER + rows)
    d.post("fills", dict(source="desk", sequence=1, account="A", instrument="ELM", quantity=1, price="50", time=LATER))
    flags = d.see("A")["flags"]
    if flags:
        yield "files that added nothing have flagged the account %s" % flags


run(case)
