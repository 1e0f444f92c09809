# A gap did not flag an account's first trade

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** An account that was 12,500 short showed no position and no flag.
- **Cause:** A gap flagged only accounts with kept reports from the source.
- **Fix:** From version 5 it flags every account, and any that is defined while it lasts. See [the design](../session-progress.md).
- **Test:** `SessionsTest.silenceFlagsEveryAccountUntilTheSessionHasCaughtUpAnywhere`.
- **Cost:** That of the design.
