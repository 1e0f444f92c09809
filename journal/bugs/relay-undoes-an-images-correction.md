# A relayed price undid the correction that an image had brought

[Relays now state their sender's progress](../price-positions.md), which fixed this. The rest of this page describes version 7.

- **Found by:** The recorder, as cause 19 in [its runs on version 7](../record-of-version-7.md). A developer (a model) traced it.
- **How it showed:** One fresh answer of 5,925 lacked a tick's correction, which had the same time and a lower price.
- **It is the product's.** The answer's age shows a watermark from at least one message after the correction's. Each copy sends its messages in order, so no delay of the recorder's explains that.
- **Cause:** A copy misses the first price, and its next image has only the correction, which is therefore not dated later. A peer relays the first price before it sees the other in the journal.
  The higher price wins that tie, under the prompt copy's watermark, until a copy corrects it again. `Handovers` drops such an instrument only after a leap of 100 ms in the watermark, or if the peer is nearly stale.
- **What is inferred:** The run kept no journal and no count of gaps, so we can't show that it took this path. One site's handler had just lost the node that it posted to.
  In memory we played the recorder's messages to three desks with random delays. With no lost message, none of 6,000 seeds failed. With lost messages and longer delays, 12 of 2,500 did, and the old price was fresh until up to 374 ms after its correction.
- **Test:** `CorrectionsTest.aRelayThatAnImageHasOvertakenUndoesNoCorrection` is expected to fail.
- **A wrong guess:** that a watermark had claimed the tick's own time before the correction was sent. The recorder holds its watermark a microsecond before that time.
- **Why it stays:** We tried no fix. Dropping at every relayed tie [has flagged ordinary corrections before](image-crosses-a-late-copy.md), and a narrower rule needs the peer's watermark, which a relay does not always carry.
