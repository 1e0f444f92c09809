"""A stock is bought and sold, its multiplier is changed while nobody holds it, and both fills are busted. They are repaid under the new multiplier.
Right: equity 100,000 again, or a flag. The control keeps the multiplier."""
import time
from chain import AFTER, BEFORE, CUT_OFF
from desk import CONTROL, run, wrong


def case(d):
    d.stocks(BEFORE, ELM=50)
    d.open("A", 100000, CUT_OFF)
    fills = [
        dict(source="oms", sequence=i, account="A", instrument="ELM", quantity=q, price=p, time=AFTER)
        for i, q, p in ((1, 1000, "50"), (2, -1000, "55"))
    ]
    d.post("fills", *fills)
    time.sleep(2)
    if not CONTROL:
        d.load("instruments", "instrument,multiplier\nELM,2\n")
    rows = "".join("desk,{sequence},oms,{sequence},A,ELM,{quantity},{price},{time}\n".format(**fill) for fill in fills)
    d.load("busts", "source,sequence,fill_source,fill_sequence,account,instrument,quantity,price,fill_time\n" + rows)
    yield wrong(d.see("A"), 100000, "after the busts")


run(case)
