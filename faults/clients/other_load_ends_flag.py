"""H1, second-day.md: an account is half_loaded until THAT load ends. A load of BIG's hedged book dies after its short legs, so BIG is short and
flagged. Another program then submits three inputs: two openings in other books of BIG, with a deposit between. The flag ends, and the false
shortfall stands as complete. Cause: FlaggedLoad now sends notices for any parted list, and Loads.take lets any later load end an earlier one.
Right: still half_loaded. The control puts the deposit last."""
from clientrig import CONTROL, Cluster, run


def case():
    with Cluster() as c:
        c.stock()
        c.post("accounts", [dict(account="BIG", cash="1000")])
        first = c.java(
            """
            ShortfallClient client = ShortfallClient.open(options);
            new LoadNotices(client, List.of("BIG")).begin();
            say(outcome(client.submit(new OpeningPosition("BIG", "shorts", "ELM", -10000)))); await();"""
        )
        assert first.hear() == "SAVED"
        first.process.kill()
        before = c.get("accounts/BIG")
        assert before["incomplete"], before
        second = c.java(
            """
            try (ShortfallClient client = ShortfallClient.open(options)) {
                Input x = new OpeningPosition("BIG", "x", "ELM", 1), y = new OpeningPosition("BIG", "y", "ELM", 1), cash = new CashMovement("bank", 1, "BIG", BigDecimal.TEN, "USD");
                say(outcome(client.submitAll(args[0].equals("True") ? List.of(x, y, cash) : List.of(x, cash, y))));
            }""",
            str(CONTROL),
        )
        assert second.hear() == "DONE"
        after = c.get("accounts/BIG")
        return not after["incomplete"], "shortfall %s, incomplete %s; then %s, incomplete %s" % (
            before["shortfall"],
            before["incomplete"],
            after["shortfall"],
            after["incomplete"],
        )


run(case)
