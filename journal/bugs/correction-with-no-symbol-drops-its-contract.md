# A correction with no Symbol kept the old contract at the new price

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** Short puts at 40 were corrected to the put at 50 by SecurityID. The account needed 40,000 where 100,000 was right, with no flag.
- **Cause:** The instrument's fields were read only if tag 55 was present.
- **Fix:** Such a report is read under its trade's name, with every check of an outright trade, and is rejected if it describes anything else.
- **Test:** `StatedFieldsTest.aCorrectionWithNoSymbolMustDescribeItsTradesContract`.
- **Cost:** If it comes before its trade, it flags its account until the trade has come.
