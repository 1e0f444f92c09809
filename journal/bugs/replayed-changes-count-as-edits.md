# Replayed partial changes counted as new edits

- **Found by:** A reader of the documented assumptions (a model).
- **How it showed:** A Java program that sent old rates again, one to a call, brought them back.
- **Cause:** A lone partial change or release with no time was an edit by its form.
- **Fix:** From version 7 only `Stated.asEdit` makes an edit. Any other change with no time is refused, as in a file.
- **Test:** `ValuesInTimeTest.aPartialChangeThatIsReplayedWithNoTimeUndoesNothing`, `StatedAtTest.aJavaChangeIsDeclaredAnEditOrStatesItsTime`.
- **Cost:** Java programs must be changed before the upgrade.
