# New terms that came before their split were converted twice

- **Found by** a tester of options and corporate actions (a model), on a real cluster, and again in the runbook's reload.
- **Showed** as a put that was struck at 25 for 50.
- **Cause.** Terms have no time, and only those from before a split were recognised.
- **Fix.** `Arrivals` keeps each figure's last change. One that is just what the split makes is converted once, and any other since the split's time is doubted.
- **Test.** `ActionOrderTest.aNewStrikeThatComesBeforeItsSplitIsConvertedOnce`, `ActionOrderTest.aSeriesThatWasListedAfterTheTimeOfALateSplitIsDoubted`
- **Cost.** 88 bytes for each instrument.
