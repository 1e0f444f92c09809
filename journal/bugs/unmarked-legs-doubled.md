# A spread's unmarked legs were booked beside its summary

- **Found by:** A tester of the clients and connectors (a model). Those with another time were a known issue.
- **How it showed:** 200 shares for 100, with no flag.
- **Cause:** Legs with no OrderID, and the second of a shared one, were not remembered. Only the latest summary was compared, and only at the same time.
- **Fix:** Every unmarked fill is remembered, and summaries are found by their legs' figures. Whatever the times, the report that completes a second form with all the first's legs is rejected.
- **Test:** `BookerTest.unmarkedLegsOfOtherOrdersAreFlaggedWhateverTheirTime`, and `anOutrightTradeBesideASpreadAndARepeatedSpreadFlagNobody` for what must stay quiet.
- **Left:** Forms that are over 100 orders apart. With no bound, an account that trades all day would match some spread by chance.
- **Cost:** An account that trades all of a spread's legs outright, at the same sizes and prices and within 100 orders of it, is flagged.
