"""The custodian cancels a purchase of 1,000 at 50 and rebooks it at 50.10. Its statement has the rebooked trade, so the
only break is 100 of cash, which is applied. Next morning the bust and the new fill come. The fill waits behind the cut-off, and is dismissed
as its flag says, since the statement has it. The bust is booked as usual, although the statement has that too.

The account holds nothing and needs nothing, with no flag. Right: 1,000 shares, equity 9,900 and a shortfall of 2,600; or a flag.
Cause: StatedTrades.doubt flags a bust only if a break was over a tenth of its quantity or half of its cash (BookedBreaks).
The control loads the bust and the new fill before the statement."""
import json
from desk import CONTROL, at, run, wrong


def case(d):
    d.stocks(ELM=50)
    d.open("A", 10000, at(3, "21:00"))
    fill = lambda n, price: d.must(
        "fills",
        "source,sequence,account,instrument,quantity,price,time\noms,%d,A,ELM,1000,%s,%s\n"
        % (n, price, at(1, "15:00")),
    )

    def rebook():
        d.load(
            "busts",
            "source,sequence,fill_sequence,account,instrument,quantity,price,fill_time\noms,2,1,A,ELM,1000,50,%s\n"
            % at(1, "15:00"),
        )
        fill(3, "50.10")

    fill(1, "50")
    if CONTROL:
        rebook()
    d.apply("account,instrument,quantity\nA,ELM,1000\n", "account,amount\nA,-40100\n", at(1, "21:00"))
    if not CONTROL:
        rebook()
        for position in positions_of(d.call("/v1/suspense")[1]):
            d.cli("dismiss", "A", "--position", str(position), "--reason", "the statement has it")
    yield wrong(d.see("A"), 9900, "after the bust", {"ELM": 1000})


def positions_of(reply):
    """Those of the fills in a listing of suspense."""
    if isinstance(reply, dict) and "position" in reply and "input" in reply:
        return [] if "bust" in json.dumps(reply["input"]).lower() else [reply["position"]]
    parts = reply.values() if isinstance(reply, dict) else reply if isinstance(reply, list) else []
    return [position for part in parts for position in positions_of(part)]


run(case)
