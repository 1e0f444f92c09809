# The Python feed dropped a lower tick of the same time

- **Found by:** A tester of the clients, and one who checked a record of requests (models).
- **How it showed:** Given 100 and then 90 with one time, it left the mark at 100, fresh, which hid a shortfall.
- **Cause:** It applied the rule between feeds, by which the higher price wins.
- **Fix:** The last price wins, and a lower one is dated a nanosecond later, as in Java. A node takes any date within a run of corrections for that run's time, so a restarted feed's dates still count.
- **Test:** `test_a_feed_makes_answers_fresh_and_leaves_out_an_impossible_price`.
- **Cost:** None.
