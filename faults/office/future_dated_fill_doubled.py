"""A fill is dated ahead of the clock, as when Tokyo's time is written with a Z. It is saved and booked at once, with no flag.
`reconcile` leaves it out as "later" than any cut-off, even with no `--as-of`, when it should compare the accounts "as they are now".
So the cluster's own `export --positions` and `--cash` reconcile with 2 breaks, and `--apply` books the trade a second time.

Bought 1,000 ELM: the account ends with 2,000, a requirement of 25,000 for 12,500, and no flag. Right: no break; or the fill is refused or flagged.
Cause: nothing bounds a numbered fill's time (Bookings.fill), and ReconcileCommand and StatementEndpoints use now as the cut-off.
The control dates the fill a minute ago."""
from desk import CONTROL, at, iso, run, wrong


def case(d):
    d.stocks(ELM=50)
    d.open("A", 20000, at(3, "21:00"))
    code, _ = d.load(
        "fills",
        "source,sequence,account,instrument,quantity,price,time\noms,1,A,ELM,1000,50,%s\n"
        % iso(-60 if CONTROL else 9 * 3600),
    )
    seen = d.see("A")
    if code != 0 or seen["flags"]:
        return
    positions, cash = d.cli("export", "--positions")[1] + "\n", d.cli("export", "--cash")[1] + "\n"
    if d.reconcile(positions, cash, None)[0] != 0:
        yield "the cluster's own export does not reconcile"
    d.apply(positions, cash, iso())
    yield wrong(d.see("A"), 20000, "after --apply", {"ELM": 1000})


run(case)
