# A new fill under an old number passed for a repeat

- **Found by** the project's own manual.
- **Showed as:** a source whose numbers started again sent the same figures under the same number, and the fill was a `duplicate`, never booked, with no flag.
- **Cause:** times were not compared.
- **Fix:** a fill or cash movement that states a time over an hour from its original's is a `conflict`, and flags its account. Rows that have no time are announced before they are sent, so the shard knows the times that they were given, and does not compare those.
- **Test:** `RestartedNumbersTest`.
- **Tried and dropped:** comparing times exactly, or in the fingerprint. Programs date each copy as they send it, and stored fingerprints can't change.
- **Cost:** a program that dates a copy anew, over an hour later, gets a conflict. Numbers that start again within the hour, or on rows with no time, still pass for repeats.
