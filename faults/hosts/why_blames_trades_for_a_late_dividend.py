"""`why` says that an account lost 2,000 on trades in a span in which it made none. It had bought 1,000 ELM just after the ex time, and the dividend of 2 was loaded in the span.
Promise: `why` splits the change by cause, and `trades` is fills and opening positions (desk.md, and Movement).
Cause (inferred): Reconstruction.apply pays the dividend to the untraded copy too, but toAccount, which takes it back for a trade after the ex time, changes only the real account.
--control dates the purchase before the ex time."""
import time
from deskrig import HOUR, account, fill, instrument, numbered, save
from hostrig import CONTROL, Cluster, FOREVER, iso, run, today


def case():
    with Cluster() as c:
        c.up()
        instrument(c, "ELM", 100)
        account(c, "A")
        save(c, "marks", dict(instrument="ELM", price="100", time=iso(), good_until=FOREVER))
        fill(c, "A", "ELM", 1000, 100, iso((-3 if CONTROL else -1) * HOUR))
        time.sleep(0.3)
        start = c.answer("A")["position"]
        save(
            c,
            "dividends",
            numbered(instrument="ELM", amount="2", ex_time=iso(-2 * HOUR), pay_date=today(5), type="regular"),
        )
        why = c.get("/v1/accounts/A/why?from=%d" % start)
        items = c.get("/v1/accounts/A/activity?from=%d" % start)["items"]
        assert not [item for item in items if item["kind"] == "fill"]
        return float(
            why["trades"]["equity"]
        ) != 0, "with no fill, and equity from %s to %s: prices %s, trades %s" % tuple(
            why[k]["equity"] for k in ("before", "after", "prices", "trades")
        )


run(case)
