# One trade under two sources was booked twice, with no flag

- **Found by:** A reader of the project's own records (a model).
- **How it showed:** Two sessions with different `source`s carried one fill, and its account held 200 shares for 100.
- **Cause:** The source is part of a trade's identity, and nothing looked further.
- **Fix:** Each new execution, and each other name of one, is looked for under the other sources that its account has on that date. With the same figures, and a time within a second, the account says `booked_twice`. Both stay booked, since two venues that number alike can fill two halves of an order alike.
- **Test:** `BookerTest.oneTradeUnderTwoSourcesFlagsItsAccount` and `aFileUnderAnotherSourceIsComparedWithATradesOtherNames`.
- **Tried and dropped:** On paper only: a second entry for each execution, with no source in its key. It doubles the store.
- **Later:** [Copies with another time or date](undated-copy-under-another-source.md).
- **Left:** Copies with different ExecIDs, and numbered fills, share nothing but their figures, as an order's own fills do.
- **Cost:** One more probe of the store for each other source of the account. An account with one source pays nothing. It was not timed, and [cut a shard to a quarter of the peak](../one-probe.md).
