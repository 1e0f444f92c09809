# Replicas differed after a restart, if dividends were loaded out of order

- **Found by** a tester of the core (a model).
- **How it showed.** A stock had nine dividends, one loaded after later ones. After one node restarted, a late fill made the replicas differ, and with a site dark neither answered.
- **Cause.** `Dividends` kept each instrument's paid dividends in the order of payment, and a restore gave them in the order of ex time. A late fill accrues the last eight.
- **Fix.** From version 5 the list is always in the stored order. Its activation sorts what is there.
- **Test.** `RestoreEverywhereTest` restores at every position of journals with every kind of input. Seed 9 fails without the fix.
- **What failed.** The test's first journals drew kinds evenly, gave a stock two dividends, and passed. Each seed now favours one kind and leaves out half of the others.
- **A wrong guess.** The test first compared snapshots byte for byte, and I took the order of one hash table for a second bug. The state hash is a sum over items, so their order does not count.
- **Cost.** None. Under version 4 a replica that never stopped can still differ from one that did, which no later build can repair.
