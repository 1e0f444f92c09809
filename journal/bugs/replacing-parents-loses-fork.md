# Replacing a parent's nodes lost the accounts that had moved

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** After a fork, and before the new shard had started, the parent's three machines were replaced in turn. Each was ready, and the moved accounts were then on no disk.
- **Cause.** Only a replay of the fork wrote `fork/`, and readiness did not look at it.
- **Fix.** A node that lacks the folder copies it from a peer. It is not ready until it has, or each child serves, or both peers say that they have none.
- **Test.** `ForkFilesIT.aParentsNodeThatIsReplacedIsReadyOnlyWithTheFilesForItsChild`.
- **What failed.** I weighed journaling that the children have begun. It needs new replicated state, and asking gives the same answer.
- **Cost.** While a child is down and one of the parent's nodes is too, a node of the parent that restarts serves but is not ready.
