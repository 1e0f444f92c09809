# With `summaries`, a leg with no OrderID was booked twice

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** The account held 200 puts for 100, with no flag.
- **Cause:** `SpreadChecks` took every fill with no order for a summary's own leg.
- **Fix:** It does so only if the ExecID ends in a leg's number too.
- **Test:** The cases with `n` in `DeclaredSpreadsTest`.
- **Cost:** Such a fill writes the note that one with an order does.
