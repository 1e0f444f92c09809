# A slow copy's older price beat a returning copy's image

[Relays now state their sender's progress](../price-positions.md), which replaced `Handovers`. The rest of this page describes version 7.

- **Found by:** `AnyCopyTest`, run on thousands of seeds by the developer of the price desk (a model).
- **How it showed:** The only live copy was about 250 ms late, and another returned with an image. The older of two prices for one time was fresh for up to about 100 ms.
- **Cause:** Each site judged its tick before it had seen the other's in the journal, so the higher price won. The new watermark then covered it.
- **Fix:** The leader drops the instruments with recent ties when a prompt copy takes over from a slow one (`Handovers`), and only a copy that agrees with the journal names them again. If its own copy turns prompt, it drops only those whose tie a peer has won. A slow copy withdraws a tick that it has yet to relay. A tick that has lost a tie is judged as soon as its copy is the best.
- **Test:** `AnyCopyTest.soItIsWhenAnImageCrossesALateCopysTick` and `soItIsWhenACopyWhoseCorrectionHasLostBecomesTheBest`.
- **Cost:** Each tick costs one more comparison in a row that is in the cache, and sets one more bit. Those instruments are stale for a moment after such a handover.
- **What failed:** Dropping at every relayed tie soon after a mention flagged ordinary corrections. The leader must know that the winner's copy is slow. Withdrawing a tick that was already on its way made a copy seem to agree with the journal, and a leader once withdrew a peer's.
