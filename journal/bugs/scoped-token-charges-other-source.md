# A bound token could charge fees on another source's trade

- **Found by** a tester of these fixes (a model).
- **Showed as:** a token for venue-1 took a fee of 900 on venue-2's execution.
- **Cause:** two new kinds of input had no case in the check, which allowed what it did not know.
- **Fix:** they are checked, and a bound token may send no kind of its role that is not listed.
- **Test:** `HolderTest`.
- **Cost:** none.
