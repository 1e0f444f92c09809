# A venue that lost its store while a new numbering was resent flagged nobody

- **Found by:** `AnyVenueTest`, in seeds 6788 and 7831. The test was then narrowed. That is undone.
- **How it showed:** A new numbering was past the old one at its Logon. Its later reports were resent, its first were gap-filled, and their accounts were wrong with no flag.
- **Cause:** Numbers that the old numbering had used were asked for again, but a GapFill over them did not count as a skip.
- **Fix:** It is a loss if the last saved report is gone, and the numbers before the first resent report are gap-filled. A second copy that is known by its own last report is spared.
- **Test:** `NumberingTest.aStoreThatIsLostWhileANewNumberingIsResentIsALoss`, and those seeds.
- **Cost:** Two honest venues give the very same messages, and are now flagged. One began a numbering with a Logon that failed, and then queued more reports than the old numbering had messages. The other
  keeps its numbers overnight, empties its store, and then queues a report before it logs on.
- **Left:** [A store that is lost before any report of the numbering has come](what-a-drop-copy-cannot-show.md), where the Logon is not past the old numbers.
