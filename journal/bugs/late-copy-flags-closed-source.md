# A late copy flagged every account of a closed source

- **Found by:** a tester of the core (a model), whose recorder met it in two seeds.
- **How it showed:** 100 fills timed out at a site that was cut off, were saved at another, and their source was closed. When the site came back, all 100 accounts were flagged.
- **Cause:** Version 5 flags a trade that is refused for a closed source, and closing forgets the numbers, so a copy looked like a lost trade.
- **Fix:** The originals in memory outlast the closing. A copy of one of them is refused as before, and flags nobody.
- **Test:** `UnbookedTradesTest.aLateCopyOfWhatAClosedSourceSavedFlagsNobody`. The property tests' plain model has the same rule.
- **Cost:** None. A copy that is over 260,000 inputs late still flags its account.
