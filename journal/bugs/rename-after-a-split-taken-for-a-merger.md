# A rename with no type was taken for a merger after a split

- **Found by:** The author of the fixes for names (a model).
- **How it showed:** A backdated opening under the new name missed the split, with no flag.
- **Cause:** Any split of the old stock passed for a merger's ratio.
- **Fix:** The row needs its `type` if the new name was defined after that split, or only just before. Refusing every such row was tried, and turned down the ordinary mergers of over forty test cases. So the bug remained for a new name that is older, until [every such row was refused](untyped-rename-taken-for-a-merger.md).
- **Test:** `JoinsTest.aRenameOntoANameThatIsNewerThanASplitNeedsItsType`.
- **Cost:** A merger into a buyer that has only just been defined needs its `type`.
