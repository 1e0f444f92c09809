# A name in UTF-8 was read as Latin-1

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** The fill waited for an account that did not exist.
- **Cause:** Every value was decoded as Latin-1.
- **Fix:** A value that is valid UTF-8 is decoded as that. A setting for each session was not added, since its default would be wrong for someone.
- **Test:** `ReportReaderTest.theAccountIsFoundHoweverItsFieldsAreSpelt`.
- **Cost:** Nothing.
