# A replaced node was verified before it had looked at its fill index

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** The metric `verified` was 1 for a moment at a node with no file of originals.
- **Cause.** "Nothing is known to be missing" was taken for "nothing is missing".
- **Fix.** A node is verified only once its ledger has caught up and told the index what it needs. One whose state is disputed is not verified either.
- **Test.** `StatusTest.aReplacedNodeIsNotVerifiedUntilItHasItsFiles`.
- **What failed.** Waiting only for the snapshot to load passed my test and failed the tester's script, in which the node replays its peer's log. `aNodeThatReplaysItsPeersLogIsNotVerifiedUntilItHasAppliedIt` has that case.
- **Cost.** None.
