# A correction that named no contract, and came before its trade, was not scaled

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** A price of 4900 was booked for 49. The scale, the currency and a commission in percent all depend on the instrument.
- **Cause:** It was read by its own fields, and waited in suspense with those figures.
- **Fix:** One whose figures depend on its trade is rejected, which flags its account, and is kept by the session. When the trade comes, it is read again and booked, and the flag ends.
- **Test:** `BookerTest.aCorrectionThatComesBeforeItsTradeIsScaledInItsTerms`.
- **Cost:** If the trade comes in a file or after a restart, the flag stays until the correction is sent again or dismissed.
