"""`activity` leaves out a dividend that moved the account's cash. Right: it is listed. The control moves the cash by a cash movement."""
import time
from chain import AFTER, BEFORE, CUT_OFF, dividend
from desk import CONTROL, run


def case(d):
    d.stocks(BEFORE, ELM=50)
    d.open("A", 0, CUT_OFF, ELM=1234)
    start = d.call("/v1/accounts/A")[1]["position"]
    if CONTROL:
        d.post("cash", dict(source="bank", sequence=1, account="A", amount="1234", time=AFTER))
    else:
        assert dividend(d, "ELM", 1)
    time.sleep(1.5)
    code, text = d.cli("activity", "A", "--from", str(start))
    assert code == 0, text
    if "1234" not in text.replace(",234", "234"):
        yield "the 1,234 that was paid is not listed"


run(case)
