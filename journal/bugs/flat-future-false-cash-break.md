# A future that was flat across books made a false cash break

- **Found by:** a tester of the back office (a model).
- **How it showed:** `--apply` booked 30,000.
- **Cause:** Its lots stayed at different prices when the statement had no row for it.
- **Fix:** They are carried to one price.
- **Test:** `StatementApiTest.aFutureThatIsFlatAcrossBooksIsNoBreak`.
