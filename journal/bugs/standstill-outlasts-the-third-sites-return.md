# The promises said that the third site's return ends the wait after a pause

- **Found by:** A tester of the core (a model).
- **How it showed:** One of a pair paused while its partner lost its disk. The shard went on waiting once all three could talk.
- **Cause:** The page was wrong. Its new row said "All three can talk, or an operator attests its disk". But the third site never heard of a replacement, and
  `ReplacedMachineTest.norDoesItGoOnWithTheThirdSiteWhichNeverHeardOfTheReplacement` shows that going on would lose saved fills.
- **Fix:** The row now names only `attest`.
- **Cost:** Version 6 healed by itself here, and could lose fills by doing so.
