# A new multiplier revalued an opening position with no flag

- **Found by:** A tester of the replicated core (a model).
- **How it showed:** A call of 8,001 changes ended with a multiplier of 100 for 10. An account was opened with that future while the call was paced. Its equity was 45,500, where the old terms give 500 and the new 5,000.
- **Cause:** The shards are asked about holders as a batch arrives. When it was applied, `RedefinedHoldings` searched only the fills.
- **Fix:** From version 7 every holder is flagged where the change is applied, however long ago the question was.
- **Test:** `ChangeOfTermsTest.soDoesAnOpeningPosition`.
- **Cost:** A pass over the shard's account ids for each new kind, multiplier or currency.
- **Not done:** Asking again when the pacer releases the batch would shorten the window, but can't close it, since other shards take openings meanwhile.
