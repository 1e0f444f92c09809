# An image after a gap brought back a misprint

- **Found by:** A tester of prices (a model).
- **How it showed:** All sites saw 90 corrected to 70. One skipped a number and sent an image with 90, which became the mark everywhere.
- **Cause:** An image was disputed only if its node had never heard of that time.
- **Fix:** A gap or a publisher's restart breaks the copy's sequence, as a node's restart does. An image with the next number is disputed too if the site has seen its price replaced.
- **Test:** `CorrectionsTest.anImageFromACacheThatMissedTheCorrectionDoesNotUndoIt`, and the next.
- **Cost:** See [the design](../price-order.md#cost).
