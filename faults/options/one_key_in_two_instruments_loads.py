"""An executions file has two rows with one source, trade date, ExecID, account and side, in different instruments. The file is no longer refused: the first row and the
rest are booked, and the second is a conflict. Right (csv.md, A bad file loads nothing; 0.4.0 did so): nothing is loaded. In the control they differ in quantity instead."""
from desk import CONTROL, at, day, run


def case(d):
    d.stocks(ELM=100, OAK=100)
    d.open("A", 10000, at(2, "00:30"))
    start = "venue,%s,E1,A,buy," % day(0)
    rows = start + "ELM,10,100\n" + start + ("ELM,20,100\n" if CONTROL else "OAK,10,100\n")
    code, _ = d.load("executions", "source,trade_date,exec_id,account,side,instrument,quantity,price\n" + rows)
    held = d.see("A")["held"]
    if code and held:
        yield "a file with two rows of one key was loaded in part: %s" % held


run(case)
