# A side with no Side took the next one's

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** A purchase was booked as a sale.
- **Cause:** A group was split at whichever tag followed its count.
- **Fix:** A group that does not begin with its standard first field is rejected if only some entries have that field. That holds for sides, parties
  and legs.
- **Test:** `ReportReaderTest.whatCouldBeMisreadIsRejectedAndFlagsItsAccount`.
- **What failed:** Demanding the standard first field was not done: it would reject venues that order a party's fields otherwise, but consistently.
- **Cost:** Nothing.
