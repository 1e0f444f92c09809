# A bust of part of a spread undid all of it

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** After a bust of 30 lots of 100, the account held nothing, with no flag.
- **Cause:** The figures of a summary's bust were never read.
- **Fix:** `BustedLegs` gives the shard figures for each leg, which it compares as for any bust. If the bust has no legs, its quantity is scaled by the booked legs' ratios. Comparing only at the node was rejected, since the node sees a corrected leg only as it stands.
- **Test:** `StatedFieldsTest.aBustOfPartOfASpreadUndoesNothing`.
- **Cost:** If a correction changed only some legs, a bust that repeats the first figures is rejected, and flags its account. So is a bust with no legs of a spread whose ratios are not in lowest terms.
