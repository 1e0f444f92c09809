# Two lossy copies were trusted again while the whole one was dark

- **Found by:** The author of the check on copies (a model), by reading.
- **How it showed:** Two copies lost the same ticks, and the third site went dark. After 3 s their old prices passed as fresh.
- **Cause:** Instruments that ticked again were taken for a mended line, though the losses had only moved to others.
- **Fix:** The 3 s count only while a whole copy is live, or after the copy's handler has restarted. The log names that remedy.
- **Test:** `PatchyFeedTest.copiesThatLoseInstrumentsInTurnAreNotTrustedAgainUnchecked` and `norIfTheirLossesComeAndGoOnlyOnceTheWholeCopyHasGone`.
- **Cost:** A line that is mended while the only whole copy is dark stays stale until its handler restarts.
- **What failed:** An earlier fix applied this only to losses that had been seen to move. But losses that move once the whole copy is dark look just like a mended line with some quiet instruments.
