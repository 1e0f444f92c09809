# A statement from before a reshard could not be reconciled

- **Found by** a tester of the operator's tools (a model).
- **Showed as:** every site refused it, once the shard had had 524,288 fills since its cut-off.
- **Cause:** a child replayed only its own files, which start at the fork.
- **Fix:** when its replay is back at the fork, it asks the parent for its accounts' postings up to there. The parent may ask its own parent. The node gives the replay that way to the parent, as it gives it the disk, since a replica itself never waits.
- **Test:** `LookbackTest.aForkedShardAsksItsParentForWhatCameBeforeTheFork`.
- **Cost:** the parent holds those postings in its heap for the call, and refuses it if there is no room.
