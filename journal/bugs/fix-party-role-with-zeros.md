# PartyRole 024 was not role 24

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** The customer's fill went to the default account. Product 013 was likewise booked as a stock.
- **Cause:** Whole numbers were compared as text.
- **Fix:** Each `Field` that is a whole number is read in its shortest spelling. A role that is no number is rejected, and flags its party.
- **Test:** `ReportReaderTest.theAccountIsFoundHoweverItsFieldsAreSpelt`. `ReportReaderTest.whatCouldBeMisreadIsRejectedAndFlagsItsAccount`.
- **Cost:** Nothing.
