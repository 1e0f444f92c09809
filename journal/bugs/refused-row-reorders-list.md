# A refused row let later rows pass the rest of its batch

- **Found by:** A tester of that day's fixes (a model).
- **How it showed:** In 300 rows of terms with one refused, row 300 came before row 1, and every attempt got 503. From the far site, 60 refused rows outlasted the call.
- **Cause:** The client sent the refused batch again in halves, one after another, behind the batches that were already in flight.
- **Fix:** The node refuses those rows alone and journals the rest in the same turn (`TurnedDown`). See [the design](../final-outcomes.md).
- **Test:** `OutcomesTest.aRefusedRowLetsNoLaterRowPassTheRestOfItsBatch` and `anAccountsExecutionsKeepTheirOrderPastOneThatANodeTurnsDown`.
- **Cost:** One more byte in a client's frame, and a new body in the journal for records with a refused row.
