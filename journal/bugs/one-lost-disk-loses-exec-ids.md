# Among nine voters, one lost disk lost ExecIDs

- **Found by:** A tester of the replicated core (a model).
- **How it showed:** One node ran alone with the witnesses. Its peers returned and fetched its snapshot, and it was lost while they copied its fill index. All three then waited for ever for 43 files.
- **Cause:** A node reported a snapshot before it had the files that go with it, so the witnesses dropped their journals.
- **Fix:** A node reports a snapshot to witnesses only with its whole fill index, and makes files that no peer has from the witnesses' journals. See [A member counts for what it holds](../what-a-member-holds.md).
- **Test:** `TextIdentitiesTest.whatOnlyALostNodeHadIsMadeAgainFromTheWitnessesJournals`, and the same for originals in the simulator's `FillIndexTest`.
- **Cost:** Witnesses keep their journals, and a returning node its history, until the copy ends. A shard whose witnesses are all empty saves nothing until a second node has the index.
