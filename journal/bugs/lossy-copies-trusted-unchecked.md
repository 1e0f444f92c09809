# Two lossy copies were trusted again with nothing to compare them with

- **Found by:** The author of the check on copies (a model), by reading.
- **How it showed:** While the only whole copy of a feed was dark, two that lost ticks were trusted again after 3 s.
- **Cause:** Losses show only against ticks that another site brings, so a dark peer looked like an end of them.
- **Fix:** If the losses went on after the first lost instruments had ticked again, the 3 s count only while a peer calls its copy whole, or once the copy's sender has restarted its numbering.
  The first fix had no such condition, and failed `PatchyFeedTest.aCopyThatIsWholeAgainNeedsNoOtherSite`.
  Losses that recur only once the whole copy has gone still pass unseen.
- **Test:** `FaultyFeedsTest.twoLossyCopiesAreNotTrustedAgainUntilTheWholeOneIsBack`, and `PatchyFeedTest.copiesThatLoseInstrumentsInTurnAreNotTrustedAgainUnchecked`.
- **Cost:** Such copies that have mended meanwhile leave their feed stale until one of those happens.
