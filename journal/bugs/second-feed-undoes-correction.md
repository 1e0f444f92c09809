# After a restart, a second feed's old tick undid a correction

- **Found by:** a tester of prices (a model).
- **How it showed:** Two feeds printed 100, and the instrument's own corrected it to 90. One node restarted, and the other feed's image brought 100 back at every site, fresh.
  The lower of two feeds' prices for one time replaced the higher in the same way. So did an image from a copy that had lost the correction, while the site that had it was down.
- **Cause:** A first image with another price for the journal's time was a correction unless a peer's copy of the same feed objected. Nobody asked whose tick the journal had, or what it had replaced.
- **Fix:**
  - Another feed's first image corrects nothing that may be the tick of the instrument's own feed.
  - Each replica remembers the prices that epochs replaced for one time, and objects to their return, whether or not it has the feed. It also objects to a price that it has seen lose a tie between feeds.
  - The feed may really have gone back to that price. So a copy that meets an objection no longer vouches for the instrument. If no live copy agrees with the journal, the holders are `never_priced` until the next tick.
- **Tests:** `CorrectionsTest`: `aSecondFeedsImageUndoesNoCorrection`, `theHigherOfTwoFeedsPricesOutlastsEachRestart` and `anImageWithAReplacedPriceIsStaleWhileTheSiteThatHadTheCorrectionIsDown`.
- **Wrong guesses:** I first stopped vouching as soon as the site asked. A true correction then left its holders stale for a quarter of a second. I also thought of taking a tick that is dated a nanosecond late
  for the proof of a correction, but a dividend dates prices so too.
- **Cost:** One comparison for each mark of an epoch, and a map entry for an instrument whose marks share a time. As with any dropped symbol, the flag comes up to 175 ms late while a site is dark.
- **With no witness:** A copy loses a correction with no gap in its numbers, every site that had it is down or has restarted, and no running replica saw the misprint in an epoch.
  What remains is a journal with 90 and an image with 100, as after a true correction to 100 while the nodes were down. So 100 applies, and a copy that has not seen the feed replace 90 does not vouch for it until the next tick.
  A price that a dividend has lowered looks the same to the desk, on an ordinary morning, so the ledger now tells it of those.
  The tests are `aCorrectionWithinOneEpochOutlastsTheOnlySiteThatHadIt`, `anImageThatNoRunningSiteCanJudgeIsStaleUntilTheNextTick` and `anImageOfAPriceThatADividendHasLoweredIsFresh`.
  The cost is that a true correction which only an image brings is stale too. [The tick's date keeps the doubt](second-restart-ends-doubt.md) through a restart.
