# `why` showed a group as a holding of nothing, and left out the trade

- **Found by:** A tester of the console (a model).
- **How it showed:** After a sale of five calls under SPAN, it listed "OIL: 0" and not the option.
- **Cause:** A group's charge stands under its name, with no quantity. An option sold at its mark moved no figure of its own, and was filtered out.
- **Fix:** A row that was held at neither end shows no quantity, in the console and the command. A holding that changed is always a mover.
- **Test:** `ActionsAuditTest.aHoldingThatChangesIsListedThoughItMovesNothingItself` and `ConsoleModulesTest.theChargeOfAGroupIsNotShownAsAHoldingOfNothing`, which failed without the fix.
- **Cost:** None.
