# A bust of part of a spread undid all of it

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** After a bust of 30 lots of 100, the account held nothing, with no flag.
- **Cause:** The figures of a summary's bust were never read.
- **Fix:** `BustedLegs` gives the shard figures for each leg, which it compares as for any bust. If the bust has no legs, its quantity is scaled by the booked legs' ratios. Comparing only at the node was rejected, since the node sees a corrected leg only as it stands. Rejecting a bust that fits only some legs was tried, and `AnySpreadTest` showed false flags: after a failover the node can see a correction that has reached one leg.
- **Test:** `StatedFieldsTest.aBustOfPartOfASpreadUndoesNothing`.
- **Cost:** A bust with no legs is rejected if its spread's ratios are not in lowest terms. One that misstates only some legs undoes the others, and flags its account.
