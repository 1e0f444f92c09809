# A shard recovered from a backup two reshards old never served

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** It waited for ever to have the same slot table as its file.
- **Cause.** A shard took only the next table, which `reshard` had overwritten.
- **Fix.** From version 5 it takes any later one. It asks for that only once the other shards show that they have accounts, since it drops theirs.
- **Test.** `ForkFilesIT.aShardIsRecoveredFromDisksThatAreTwoReshardsOldOnceTheOthersHaveTheirAccounts`.
- **What failed.** Skipping tables with no check would let an empty shard serve, and let the recovered one drop the last copy of its accounts.
- **Cost.** If a shard that was forked in a skipped table is lost too, with no backup of its own, [it is forked again](two-reshards-old-and-child-lost.md).
