# Replicas differed over an old price of a merged stock

- **Found by** a developer (a model), when a new kind of input changed what `RestoreEverywhereTest`'s seed 2 drew.
- **How it showed.** A stock that its feed had never named was merged away. An old, undated tick under its name was then a duplicate on a replica that had never stopped, and refused on one that had restored a snapshot.
- **Cause.** The merger ended the stock's `never_priced` doubt, but not its bit in `Unmentioned`. A restore makes those bits from the doubts.
- **Fix.** The merger ends both. It does so under every version, as replicas already differed there.
- **Test.** `StockMergerTest.aRestoredReplicaTakesAnOldTickOfATargetThatWasNeverPricedAsTheOthersDo`, whose case of a name that is used again fails without it. A first form of the test failed for a refused merger, with or without the fix. With the fix, that seed's draw passes too. The generator now draws the new kind only in a seed that favours it, since it was otherwise never saved.
- **Cost.** None.
