# A start that was killed erased how far the high-water note had come

- **Found by** a tester of [the fix for a garbled note](garbled-high-water-hides-old-copy.md) (a model). That fix caused it, and no release had it.
- **How it showed.** Two nodes were killed early in a start, and images of their running folders were then put back. With the third node behind, the shard served 10 of 100 saved fills, with no flag.
- **Cause.** A start first writes the sound note to all three pages, and wrote it with its figures at zero.
- **Fix.** It writes the note as it found it.
- **Test.** `OldCopyTest.aStartThatEndsBeforeItHasAnIdLeavesTheNoteAsItWas`.
- **Cost.** None.
