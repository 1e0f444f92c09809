# A recovered shard took a lost merger for the reuse of a ticker

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** ELM was merged into OAK after shard 2's backup, and OAK became PINE during the recovery. After the merger was sent again, a holder that was 7,500 short was answered as sound, with no flag.
- **Cause:** Shard 1 carried the merger as a repeat. Shard 2 skips the checks of a carried row, and so handed the free ticker OAK to ELM.
- **Fix:** While its recovery is open, a shard refuses such a row, and flags the holders of both stocks `disputed_action`. Sending it with the buyer's present symbol books it.
  With a flag on only the first stock, a true reuse would leave trades under the ticker with its old owner, unflagged.
- **Test:** `RecoveredNamesTest`, whose first test failed before the fix.
- **Cost:** A true reuse is flagged too if the ticker's old owner has been renamed again. A row that is first resent after the recovery's dismissal is not checked.
