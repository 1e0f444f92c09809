# One wrong parent left all three nodes of a new shard in dispute

- **Found by** a tester of these fixes (a model).
- **How it showed.** Each child copied its own site. Two agreed, and none answered.
- **Cause.** My [rule for outvoting](../disputes.md#whose-hash-counts) needs an earlier hash, and a child has none.
- **Fix.** [No child copies a state that only one parent has](fork-copies-one-wrong-parent.md).
- **Test.** `ForkFilesIT.aChildTakesOnlyAStateThatTwoOfItsParentsNodesHave`.
- **Cost.** None.
