# A dividend in pounds was paid as pence

- **Found by** a tester of the back office (a model).
- **How it showed.** A short paid 800 for 80,000.
- **Cause.** The currency column converted only quotes, and the control total checked the dividend as if it were cash.
- **Fix.** A dividend's amount is converted as a price is, in the total too.
- **Test.** `UnclearFilesTest.noRowIsDroppedAndNoSignOrUnitGuessed`
- **Cost.** A file that gave pence under `GBP` must say `GBX`.
