# One sender could use up a shard's names or suspense

- **Found by** a reader of the project's own records (a model).
- **Showed as:** by the code, a program that sent fills for made-up names kept out every other source's waiting fills, and in the end every new account, for good.
- **Cause:** each limit was one pool.
- **Fix:** trades and cash can't take the last quarter of the names of accounts and instruments, so those can still be defined. Past its limit, suspense has 100,000 more places for sources with fewer than 10,000 there.
- **Test:** `ShardRoomTest.tradesLeaveAQuarterOfTheNamesToBeDefined`, `SuspenseTest.aSourceThatFillsSuspenseLeavesRoomForTheOthers`.
- **Cost:** past 1.5 million account names, a fill can't come before its account. Suspense can take a tenth more memory.
- **Left:** books and sources have no definitions, so a sender can use up the four million names of books, and one whose token has a `*` those of sources, or the extra places. A quota needs the journal to
  say who first sent each name, which a gateway's batches don't. That was not built. `oneSendersBooksLeaveRoomForAnothers` is expected to fail.
