"""A sound file of fills ends each row with a numeric `order_id`. One trade has none, and its row leaves out that cell. Every other row is refused, and so the file,
since 100 shares at 150.25 look like 100,150.25. Right (csv.md: optional cells may be absent), as in 8f1009dd: it loads. In the control the last row ends with a comma."""
from chain import CUT_OFF
from desk import CONTROL, iso, run

ROWS = "source,sequence,account,instrument,quantity,price,order_id\nv,1,A,ELM,100,150.25,88123\nv,2,A,ELM,200,150.10,88124\nv,3,A,ELM,50,150.10"


def case(d):
    d.stocks(iso(), ELM=150)
    d.open("A", 100000, CUT_OFF)
    if d.load("fills", ROWS + (",\n" if CONTROL else "\n"))[0]:
        yield "a sound file was refused"


run(case)
