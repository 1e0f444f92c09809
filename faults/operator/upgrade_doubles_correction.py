"""Under 0.2.0 (OLDER_RELEASE, or built from 864bc48e) a statement allows for a trade's corrected price, and its cash break of 50,000 is booked. After the upgrade the
correction itself arrives, and is booked again with no flag: equity 600,000 for 550,000. Right: `bust_after_statement`, as when the statement is booked by this release.
Cause: BookedBreaks keeps cash breaks only from version 3 on, and mayInclude takes the lack of a line for the lack of a break.
The control runs it all under this release."""
from oprig import CONTROL, Cluster, SF, run, today
from twins import figures, now, release, saved, statement, upgrade


def case():
    with Cluster(launcher=SF if CONTROL else release("864bc48e", "OLDER_RELEASE")) as c:
        c.up().book(cash="500000")
        trade = dict(source="x", trade_date=today(), account="A", side="buy")
        saved(c, "executions", dict(trade, exec_id="E", instrument="ELM", quantity=10000, price="100", time=now()))
        result = statement(c, "A,ELM,10000\n", "A,-450000\n", now())
        assert result[0] == 0 and c.answer("A")["equity"] == "550000.00", result
        upgrade(c)
        saved(
            c,
            "execution-corrections",
            dict(trade, exec_id="C", ref_exec_id="E", quantity=10000, price="95", time=now()),
        )
        got = figures(c, "A")
        return got["equity"] != "550000.00" and not got["flags"], "equity is %s (550000.00 is right), flags %s" % (
            got["equity"],
            got["flags"],
        )


run(case)
