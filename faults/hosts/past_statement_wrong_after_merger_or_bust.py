"""`export --positions --at` and `export --cash --at` print holdings that the account never had, with no warning.
SOLD held 1,000 TGT at the cut-off. It sold 400 afterwards, and TGT was then merged into BUY at one for two. The export for the cut-off now says
600 TGT and 400 BUY, worth 70,000 in place of 50,000. A later bust across an unpaid dividend makes BUSTED's past cash 100 too high.
Promise: with --at the two exports "are then as of that cut-off" (second-day.md, Exports), and a doubted figure is flagged (promises.md, Honest).
Cause: LaterPostings knows that it can't take these accounts back exactly, and sets Inventory.Packed.inexact. Reconciler reads that, and ExportCommand.write does not.
--control leaves out the merger and the bust."""
import time
from deskrig import HOUR, account, fill, instrument, numbered, save
from hostrig import CONTROL, Cluster, iso, run, today


def case():
    with Cluster() as c:
        c.up()
        for name, price in (("TGT", 50), ("BUY", 100), ("ELM", 100)):
            instrument(c, name, price)
        account(c, "SOLD")
        account(c, "BUSTED")
        fill(c, "SOLD", "TGT", 1000, 50, iso(-60 * HOUR))
        trade = fill(c, "BUSTED", "ELM", 100, 100, iso(-60 * HOUR))
        save(
            c,
            "dividends",
            numbered(instrument="ELM", amount="1", ex_time=iso(-55 * HOUR), pay_date=today(5), type="regular"),
        )
        cut_off = iso(-50 * HOUR)
        export = lambda: [c.cli("export", kind, "--at", cut_off) for kind in ("--positions", "--cash")]
        right = export()
        assert "SOLD,,TGT,1000," in right[0][1] and "BUSTED,90000,USD" in right[1][1], right

        fill(c, "SOLD", "TGT", -400, 50, iso(-45 * HOUR))
        save(c, "splits", numbered(instrument="TGT", new_shares=1, old_shares=2, effective=iso(-30 * HOUR)))
        if not CONTROL:
            time.sleep(0.3)
            save(c, "symbol-changes", dict(instrument="TGT", new_symbol="BUY", type="merger"))
            save(
                c,
                "busts",
                numbered(**dict(trade, fill_sequence=trade["sequence"], fill_time=trade["time"], time=iso(-20 * HOUR))),
            )

        faults = []
        for (_, was), (code, now) in zip(right, export()):
            # A refusal, or any line that is no row of the table, counts as a warning.
            silent = code == 0 and all(line.split(",")[0] in ("account", "SOLD", "BUSTED") for line in now.splitlines())
            if silent and now != was:
                faults.append("%s became %s" % (was.splitlines()[1:], now.splitlines()[1:]))
        return bool(faults), "; ".join(faults) or "the statement for the cut-off stayed the same, or warned"


run(case)
