# A waiting bond in two books lost the check of its value

- **Found by:** a tester of files and options (a model).
- **How it showed:** Two books held a bond that was not defined yet, one by face and one in thousands. Equity was 99,099 for 198,000, with no flag.
- **Cause:** A position's claim was named without its book, and claims of one name end together. So the one that was met ended the other.
- **Fix:** The name has the book.
- **Test:** `UnclearFilesTest.eachBookOfAPositionThatWaitsHasItsOwnClaim`, which failed without the fix.
- **Cost:** Nothing.
