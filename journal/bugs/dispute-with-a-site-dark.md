# Two replicas that differed while a site was dark both stopped answering

- **Found by** the project's own records.
- **How it showed.** Neither survivor answered until the third site returned.
- **Cause.** Only a third hash could end a dispute.
- **Fix.** Each [replays its journal in turn](../disputes.md#two-that-differ-with-no-third).
- **Test.** `DisputeTest.twoThatDifferWhileTheThirdIsDarkFindOutWhichIsRight`.
- **What failed.** See [the design](../disputes.md#what-failed).
- **Cost.** 10 s, and a restart of up to two replicas.
