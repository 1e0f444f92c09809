# Two bad pages of the high-water file hid an old copy

- **Found by:** A reviewer of the assumptions and known issues (a model).
- **How it showed:** With its first two pages damaged, a copy of the folder from the same start passed for current.
- **Cause:** The third page was written only at a start.
- **Fix:** Every note goes to all three pages. See [A member counts for what it holds](../what-a-member-holds.md).
- **Test:** `OldCopyTest.norDoTwoBadPages`.
- **Cost:** The unsynced write after each sync of the journal is 8 KiB where it was 4. A power cut that garbles all three pages makes that disk count as damaged.
