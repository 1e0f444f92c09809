# An action that is sent again under a new number applies twice in another shard

- **Found by:** A tester of recoveries (a model).
- **How it showed:** Shard 1 lost a split and a dividend, and got them again with new numbers. Shard 2 applied each twice, with no flag.
- **Cause:** Only shard 1 looks for copies of an action, and it had lost the first.
- **Fix:** Once shard 1 has been recovered, the other shards look too. A dividend of the same amount and day, or a split of the same ratio and time, is a repeat. A like split with another time is applied, and flags the holders `disputed_action`.
- **Test:** `RenumberedActionTest`, whose cases for version 6 show the wrong figures.
- **Second fix:** A shard whose own recovery was open still paid both copies of a dividend with no flag, as it might only have lost a take-back. It now leaves the copy out, and flags the holders `disputed_action`.
  Sending the take-back and the dividend again books it and ends the flag. Otherwise the figure is right, and a confirmation ends it. Paying under a flag was rejected, as no input could take the payment back in one shard alone.
- **Found on the way,** by the fix's author (a model): a copy with a rounded amount was paid too, and so was a copy that was loaded again after its take-back. The first is flagged in the same way, and the second is remembered. All of these tests failed without the fix.
- **Cost:** None for a fill. A shard whose own recovery is open applies both copies of a split, under a flag.
