# A list failed as invalid, and its other fills were booked

- **Found by:** A tester of the clients (a model).
- **How it showed:** `submitAll` of two fills, one with a trailing space in its account, failed as `INVALID`. The first was booked.
- **Cause:** Names were checked row by row on the loop, and one row's failure was given to the call.
- **Fix:** The forms that return a future check every name before any row is sent. See [the design](../final-outcomes.md).
- **Test:** `OutcomesTest.aBadNameFailsNoFillThatIsBooked`, for each form.
- **Cost:** One more pass over the names, in the forms that return a future. `TradeColumns` and the handler form have none.
