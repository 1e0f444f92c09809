"""A day's file has an Asset Class column and trades in a mistyped symbol, which wait. BUSTED's is busted and CORRECTED's gets its right symbol,
and nobody is flagged. The file is loaded again, as a growing file is. Each row is a duplicate, and both accounts are flagged `changed_terms` until
that is dismissed. EARLY's bust comes before the first load. Right: nobody is flagged. In the control the file has no such column."""
from clientrig import CONTROL, Cluster, iso, run

NAMES = "BUSTED", "CORRECTED", "EARLY"


def case():
    with Cluster() as c:
        today, opened, path = iso()[:10], iso(-86400), c.top + "/day.csv"
        c.stock("ELM")
        c.post("accounts", [dict(account=name, cash="100000", as_of=opened, complete=True) for name in NAMES])
        heading, cell = ("", "") if CONTROL else (",Asset Class", ",STK")
        open(path, "w").write(
            f"source,trade_date,exec_id,account,side,instrument,quantity,price{heading}\n"
            + "".join(f"venue,{today},{name},{name},buy,ELMM,10,100{cell}\n" for name in NAMES)
        )

        def amend(kind, name, **more):
            row = dict(source="venue", trade_date=today, exec_id="X" + name, account=name, side="buy", ref_exec_id=name)
            c.post(kind, [dict(row, **more)])

        def flagged():
            return [name for name in NAMES if c.get("accounts/" + name)["incomplete"]]

        amend("execution-busts", "EARLY")
        assert c.cli("load", "executions", path)[0] == 0
        amend("execution-busts", "BUSTED")
        amend("execution-corrections", "CORRECTED", instrument="ELM", quantity=10, price="100")
        before = flagged()
        code, said = c.cli("load", "executions", path)
        assert code == 0 and "3 duplicate" in said and c.holding("CORRECTED") == 10, said
        after = flagged()
        return bool(before or after), f"flagged after the amendments: {before}; after the file came again: {after}"


run(case)
