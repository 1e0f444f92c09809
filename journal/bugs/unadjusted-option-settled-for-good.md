# An option was settled on its old terms

- **Found by:** a tester of options (a model).
- **How it showed:** After a split of 3 for 2, the expiries file came before the adjustments file. Equity was 80,000 for 70,000, for good, with no flag.
- **Cause:** Settling ended the doubt, and the adjustment was then refused.
- **Fix:** An option that owes terms is not settled until it is adjusted or confirmed. If the action itself comes after the settlement, whoever has traded or delivered since is flagged. See [owed terms](../owed-terms.md).
- **Test:** `OwedTermsTest.itIsNotSettledUntilItsTermsCome` and `anActionThatComesAfterTheSettlementFlagsWhoeverDeliveredSince`.
- **Cost:** An option whose terms can't be stated must be confirmed before it is settled.
