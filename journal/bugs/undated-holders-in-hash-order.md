# Equal states had different hashes after a restart

- **Found by** `RestoreEverywhereTest`, in 7 of its first 300 seeds.
- **How it showed.** After opening positions with no cut-off, a replica that had restarted wrote one section in another order. Its peers would have taken that for a divergence.
- **Cause.** `AccountSets` wrote a hash table in its own order. `compute` puts a new key first in its bucket, so each restore reversed the keys that collide.
- **Fix.** It is a sorted map. No figure changes, so it needs no version. The ledger's other hash tables were searched for the same mistake, and only `UndatedPrices` was walked into a snapshot.
- **Test.** `RestoreEverywhereTest`, seed 28.
- **A wrong guess.** Three more seeds failed because a restored replica asks again which waiting deliveries are held. That only suggests a body to journal, and is no state.
- **Cost.** None.
