# A split that was answered REFUSED was applied

- **Found by:** A tester of the clients (a model).
- **How it showed:** A link stalled, the client moved on and was refused, the cause ended, and the first copy arrived.
- **Cause:** A shard judged a late copy afresh.
- **Fix:** Version 5 remembers refused records by request. A refusal of postings, or one from before the journal, is `UNAVAILABLE` while another copy is unaccounted for. See [the design](../final-outcomes.md).
- **Test:** `LateCopiesTest`; `CallOrderTest.aRefusalIsFinalOnlyOnceEveryCopyHasBeenRefused`.
- **What failed:** The ledger's plain model in `RandomJournalTest` had to learn the rule too.
- **Cost:** A refusal after a resend waits up to a second. Refused requests share the memory of 65,536 with those that set terms.
