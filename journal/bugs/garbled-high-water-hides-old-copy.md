# A damaged high-water file let an old copy pass for current

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** Two old copies lay beside their present high-water files, each with one bad bit, and the third node was behind. The shard served with 10 of 100 saved fills, and no flag.
- **Cause.** Only an empty note counted as lost. A garbled one was forgiven, as a power cut can garble a page that is not synced.
- **Fix.** Each write puts the note in two pages. A third has only the start, and is synced. The first valid one counts, and a file that has none is lost, so its folder starts as damaged.
- **Test.** `OldCopyTest.aNoteThatIsWhollyGarbledIsLost`, and the three after it. They replace a test that required a wholly garbled note to pass.
- **Dropped, by argument.** One note, taken for lost when it is garbled. A power cut at two sites could then stop the shard until a recovery.
- **Cost.** The unsynced write after each sync is 4 KiB, not 28 bytes, and a start has up to four more syncs.
- **Limit.** If both running pages are bad and the third is sound, a copy from the same start passes. Those are the bytes that a power cut can leave.
