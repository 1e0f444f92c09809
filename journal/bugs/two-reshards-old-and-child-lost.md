# A backup from before two reshards could not be restored if the first one's shard was lost too

- **Found by** a tester of the operator's tools (a model).
- **Showed as:** the recovered shard and the empty one both waited for ever to have the slot table of their file.
- **Cause:** `cluster.toml` knew only the last reshard's parents, so nothing could fork the lost shard again.
- **Fix:** it keeps every reshard's parents, from which the earlier tables follow. If another shard answers and has not begun, the recovered one takes the tables in turn. While its recovery is open,
  it takes no table until the last one's children have begun, as a fork replaces their files. An empty node asks for the files of the table that made its shard.
- **Test:** `ForkFilesIT.itForksAgainAShardOfTheFirstReshardThatIsLostToo`, and `SlotTableTest`.
- **Tried and dropped, by argument:** working the parents out from the slots. Two children of one shard look the same as a child and a grandchild.
- **Cost:** a line more in `cluster.toml`. Release 0.4.0 kept only its last reshard. The lost shard must be attested, as any whose disks are empty.
