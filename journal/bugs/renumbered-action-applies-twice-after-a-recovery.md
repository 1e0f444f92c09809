# An action that is sent again under a new number applies twice in another shard

- **Found by:** A tester of recoveries (a model).
- **How it showed:** Shard 1 lost a split and a dividend, and got them again with new numbers. Shard 2 applied each twice, with no flag.
- **Cause:** Only shard 1 looks for copies of an action, and it had lost the first.
- **Fix:** Once shard 1 has been recovered, the other shards look too. A dividend of the same amount and day, or a split of the same ratio and time, is a repeat. A like split with another time is applied, and flags the holders `disputed_action`.
- **Test:** `RenumberedActionTest`, whose cases for version 6 show the wrong figures.
- **Cost:** A shard whose own recovery is open applies both copies, as it may only have lost a withdrawal. It flags a split, and the statement or the comparison of shards shows a dividend.
