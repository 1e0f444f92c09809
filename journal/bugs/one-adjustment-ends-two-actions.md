# One adjustment answered two actions

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** an option awaited a split's terms at the upgrade. A special dividend followed, and its terms alone ended the flag, with the contract still for 100 shares and not 150.
- **Cause:** an adjustment answered the latest dated action, and also any that had no time, as one from before the upgrade has.
- **Fix:** it answers one action: the dated one if there is one, and otherwise the undated.
- **Wrong guess:** at first a doubt about a symbol counted as an action too, and a chain of strikes stayed flagged.
- **Test:** `AcrossTheUpgradeTest.aLaterActionsTermsDoNotAnswerAnEarlierOne`.
- **Cost:** one adjustment that does cover both needs a confirmation.
