# A data field took its length from any field before it

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** CumQty's 10 swallowed the Account, and the fill went to the default account.
- **Cause:** `FieldTable` did not check the tag before.
- **Fix:** Each data field takes its length only from its own length field.
- **Test:** `ReportReaderTest.theAccountIsFoundHoweverItsFieldsAreSpelt`.
- **Cost:** Nothing.
