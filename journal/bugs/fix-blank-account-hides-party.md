# A blank Account hid the party that was the customer

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** The report was rejected in nobody's name.
- **Cause:** A field of spaces counted as present.
- **Fix:** `FieldTable` takes it for absent, whatever its tag.
- **Test:** `ReportReaderTest.theAccountIsFoundHoweverItsFieldsAreSpelt`.
- **Cost:** Nothing.
