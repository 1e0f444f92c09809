# A slow copy could not take back its own price

- **Found by:** A tester of the fixes to prices (a model), with random delays of conflating handlers on a feed with whole seconds.
- **How it showed:** An old price was fresh, at worst until the instrument's next tick, in 21 of 800 runs in memory.
- **Cause:** A copy about 100 ms behind won a tie with a price that the prompt copy had conflated away. Its next tick was then withheld as too far behind, and the prompt copy had nothing to correct.
- **Fix:** The tick that follows a copy's own standing winner, in sequence, is not withheld for being behind. Three of the runs still have an old price, each in under ten samples.
- **Test:** `WholeSecondsTest.aSlowCopyTakesBackAPriceThatAPromptOneConflatedAway`.
- **Cost:** One look-up for each tie.
- **What failed:** Withholding a slow copy's ticks from 25 ms behind cured the delays that it was tuned on, and doubled the old prices on random ones.
