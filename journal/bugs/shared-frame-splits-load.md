# A shared frame split an account's openings

- **Found by:** A tester of the clients (a model).
- **How it showed:** Accounts that were each sent in one call of 600 rows entered shortfall for an epoch, unflagged.
- **Cause:** A frame was filled from several calls, and cut at 1,024 rows.
- **Fix:** A run with openings starts a new frame if it would not fit.
- **Test:** `CallOrderTest.callsThatArriveTogetherEachKeepTheirOpeningsInOneBatch`.
- **Cost:** Nothing that was measured.
