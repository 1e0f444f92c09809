# A late split left the flag on a fill that it explained

- **Found by:** A tester of the small fixes (a model).
- **How it showed:** The account had once traded at the same price in the old shares.
- **Cause:** A doubt kept its fill's price and not its time.
- **Fix:** It keeps both.
- **Test:** `SoundAccountsTest.alsoIfTheAccountOnceTradedAtThatPrice`.
- **Cost:** A time in each such doubt.
