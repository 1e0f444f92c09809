# The search opened another account

- **Found by:** A tester of the console, in Chromium (a model).
- **How it showed:** With its shard down, FUND1 opened FUND11.
- **Cause:** A partial search was taken for a whole one.
- **Fix:** Then the text is taken as it is.
- **Test:** `ConsoleMarksTest.aShardThatIsOutOfTouchOrSilentMakesEveryQuestionPartial`.
- **Cost:** Nothing that was measured.
