# A morning's long covered an afternoon's short

- **Found by:** a reader of the project's own records (a model).
- **How it showed:** An index option that did not state `settles` was taken for the afternoon's, and hedged a short that outlived it.
- **Cause:** Only three OSI roots were known to settle in the morning.
- **Fix:** Once an index has a morning's option, a new one of that day must say when it settles, unless their OSI roots differ.
- **Test:** `UnclearTermsTest.besideAMorningsIndexOptionAnotherOfItsDaySaysWhenItSettles`.
- **What was rejected:** Taking an unstated long for the morning's and an unstated short for the afternoon's would break up every plain spread.
- **Left:** If no option of that day states it, only [their names](two-roots-settle-alike.md) can show that they differ.
