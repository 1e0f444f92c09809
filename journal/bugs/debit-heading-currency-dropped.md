# Pounds under `Credit (£)` were booked as dollars

- **Found by:** a tester of the clients and connectors (a model).
- **How it showed:** 100,000 pounds were booked as dollars, with exit 0. `Credit (000s)` was booked unscaled.
- **Cause:** The debit and credit columns were taken out of the map before their headings were read.
- **Fix:** The headings are read first.
- **Test:** `UnclearFilesTest.noRowIsDroppedAndNoSignOrUnitGuessed`.
- **Cost:** None.
