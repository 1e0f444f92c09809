# A fill that waited for its instrument skipped most checks

- **Found by:** A tester of the FIX connector (a model).
- **How it showed:** Puts were booked as shares, and 5,000 barrels as 5,000 contracts, with no flag. With the definitions first, the same reports were rejected.
- **Cause:** A report's claims were matched against a list of all that a definition could meet, so they could hold no strike, date or quantity.
- **Fix:** Each check that needs the definition leaves its operands in `Conditions`, and the shard runs the same code on them later. They follow the old words in the same field, so version 6 keeps the account flagged. The test also showed that a report which named an option, with another maturity and no kind, was booked; it is now rejected.
- **Test:** `LateDefinitionTest`, which gives every report to every definition in both orders.
- **Cost:** More waiting fills journal a claim. One of over 128 characters keeps its flag until it is dismissed.
