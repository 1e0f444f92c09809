# Charges outlasted a correction of what they were reckoned on

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** A duty of 25,000 stayed on a trade that was corrected to 5,000. So did a commission by the share, another bond's interest, and the interest in an order's total. None was flagged.
- **Cause:** Only a trade's own interest was compared, and only with its quantity.
- **Fix:** Under version 7, `OutdatedCharges` flags any sort that was stated for another quantity or instrument, unless the correction's NetMoney bears it out. Such a correction also flags an account that has a charged total or summary, as a bust does. NumDaysInterest needs its amount in a correction too.
- **Test:** `CorrectedChargesTest`.
- **Cost:** Nothing for a fill. A flat fee that such a correction leaves out needs a dismissal.
- **Tried:** Taking an overtaken correction's quantity as unknown flagged sound reports that came out of order. A capture that repeats a corrected trade was flagged too, until its details gave its figures.

## A charge in percent outlasted a correction of the price

- **Cause:** A charge was kept as an amount, with no sign that it was a percentage.
- **Fix:** A report's details name the sorts that are in percent, and the shard notes them. Another price then flags the account until the sort is stated again, or NetMoney bears it out. So does a percentage in an order's total. The amount is not reckoned anew, since the venue has not said that it changed. Version 6 kept no such sign, so any commission or fee from before the upgrade counts as a percentage.
- **Also found, by reading:** A total's charges went to the end of their batch, behind a correction that stated none. That correction then flagged nobody, even for another quantity. Charges now keep their place in any batch with a bust or correction.
- **Test:** `CorrectedChargesTest`, and `SoundReportsTest.butAPercentageFromThenMustBeFlagged`.
- **Cost:** The columns of version 6 have no room for the sign. A fill with a charge in percent now goes as two inputs and leaves one more note, which was not timed. Other fills pay nothing.
- **Wrong guess:** `Versions.upgrade()` seemed to give the time of the last upgrade, but it gives that to version 6.
- **Still open:** A tester of the fixes (a model) found by reading that a node of release 6 can send a percentage, with no sign, to another shard that already has version 7. That shard takes it for a flat charge, so a correction of the price leaves the old amount with no flag. `PercentagesFromRelease6Test.aCorrectedPriceFlagsOneThatReachedAnUpgradedShard` is expected to fail. It imitates the old node by dropping the sign, and no real cluster has shown the bug.
- **Later:** [No node of version 6 can be a peer any more](../only-the-last-release-as-a-peer.md), so the test of such a node's percentage is gone.
