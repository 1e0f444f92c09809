"""A SPAN file that does not fit the heap fails to load, and the shard then refuses every fill for good.

The nodes have 512 MiB, the least that the manual allows, and a small SPAN file is in force. A file of 2.4 million contracts, half
the stated limit, is loaded. The load fails partway, as the heap is nearly full. The parts that had arrived stay in every node's
heap, although they never take effect, so every fill gets 503 and every answer is stale. Only the start of another file would drop
them, and a full shard refuses that too. No input ends this. Every node must be restarted with a larger heap. The same happens on
a day when the file in force fits, and the next one does not fit beside it.

Promise: docs/span.md: "A file takes effect whole ... If a load is interrupted, the previous file stays in force: load the new
one again." docs/limits.md: past the heap's limit "The batch is refused before the journal", and a full shard still takes "inputs
that free room". Heals (docs/promises.md): "With two sites up and verified, a shard serves."

Cause: SpanFiles keeps the parts in `arriving` until a part 0 of that clearing house replaces them. Room is judged for each part,
and not for the file that part 0 announces, and a full shard takes no part.

The control loads a file of 5,000 contracts in its place.
"""
import sys

sys.dont_write_bytecode = True
import zipfile
import time
from rig import CONTROL, SMALL, commodity, day, future_losses, iso, risk_array, run, span_file


def load(c, date, contracts):
    array = "<ra><r>1</r>" + "<a>9</a>" * 16 + "<d>1</d></ra>"
    strikes = "".join("<opt><o>C</o><k>%d</k>%s</opt>" % (k + 1, array) for k in range(500))
    future = "<futPf><pfId>1</pfId><pfCode>OIL</pfCode><fut><pe>203706</pe>%s</fut></futPf>" % risk_array(
        future_losses(4500), 1
    )
    head, tail = span_file(
        "CH", date, future + "<oofPf><pfId>2</pfId><pfCode>LO</pfCode>|</oofPf>", commodity("OIL", [1, 2])
    ).split(b"|")
    with zipfile.ZipFile(c.top + "/span.zip", "w", zipfile.ZIP_DEFLATED, compresslevel=1) as z, z.open(
        "f.spn", "w"
    ) as f:
        f.write(head)
        for period in range(contracts // 500):
            f.write(("<series><pe>%d</pe>%s</series>" % (period, strikes)).encode())
        f.write(tail)
    code, text = c.cli(
        "load", "span", c.top + "/span.zip", "--valid-through", day(5), options="-Xmx2g -XX:ActiveProcessorCount=4"
    )
    print("load span, %d contracts: exit %d, %s" % (contracts, code, text))
    return code


def case(c):
    c.instruments(
        dict(
            instrument="OIL",
            kind="future",
            price="70",
            multiplier="1000",
            contract_margin="5000",
            span_series="XCH:OIL:203706",
        )
    )
    c.account("CLIENT", 100000)
    assert load(c, day(-1), 500) == 0
    c.fill("CLIENT", "OIL", 1, 70)
    load(c, day(0), 5000 if CONTROL else 2400000)
    fill = dict(source="desk", sequence=2, account="CLIENT", instrument="OIL", quantity=1, price="70", time=iso())
    for attempt in range(10):
        code, reply = c.call("/v1/fills", [fill])
        if code == 200:
            return
        if attempt == 3:
            load(c, day(1), 500)
        time.sleep(3)
    c.see("CLIENT")
    yield "30 s after the failed load, and after a try with a small file, a fill still gets %d: %s" % (code, reply)


run(case, options={site: SMALL.replace("1g", "512m") for site in "abc"})
