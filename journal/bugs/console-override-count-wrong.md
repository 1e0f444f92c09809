# The console's count of overridden accounts was wrong

- **Found by:** A tester of the console, in Chromium (a model).
- **How it showed:** It said 225 for 1,500, and later 1,244 for none.
- **Cause:** It counted the flags of rows that had not been read since.
- **Fix:** The top bar counts the overridden prices, from the list of actions. Counting accounts would need every row read again.
- **Test:** `ConsoleMarksTest.anOverrideThatEmptiesTheListIsShownThereAndInTheTotalsUntilItIsReleased`.
- **Cost:** Each page reads the actions about once a second.
