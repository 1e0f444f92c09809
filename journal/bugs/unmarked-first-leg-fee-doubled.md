# The fee of an unmarked first leg was booked again from its summary

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** 400 was taken for 200.
- **Cause:** An order's first fill is not known to be a leg, so no choice of form was saved for its charges.
- **Fix:** The session remembers the choices of its latest 25,000 charges, and saves one when its order turns out to be a spread. After a restart the summary finds no legs to match, which flags the account.
- **Test:** `BookerTest.theFeeOfAnUnmarkedFirstLegIsNotBookedFromItsSummaryToo`.
- **Cost:** An entry in memory for each charge.
