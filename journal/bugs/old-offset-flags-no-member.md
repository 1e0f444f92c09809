# An old offset flagged no other member of its class

- **Found by:** a tester of the back office's files (a model).
- **How it showed:** Two indices stated their classes' offset, which was cut to 10%. Yesterday's file took a holder of their funds from 13,500 to 1,500, with no flag.
- **Cause:** Only the row's own instrument was doubted, and nobody holds an index.
- **Fix:** `TermsDoubt` says whether a doubted term bears on the class. While one does, `OldClassTerms` doubts every member. That follows from the first doubt, so it ends with it and covers members that join later.
- **Test:** `OldTermsOfOthersTest.anOldTermOfAClassFlagsItsMembersUntilItIsPutRight` and `everyShardFlagsAClassAndAMerger`.
- **Cost:** `TermsDoubt` has a third field. An old move of an index flags its plain funds too, though only leveraged ones follow it.
- **Left:** An old row that takes the member which states the group out of its class does not flag the class that it left, as the doubt does not keep which that was. It was not tried. `aClassThatLosesItsGroupToAnOldRowIsFlagged` is expected to fail.
- **Since version 6:** What was left is fixed, as [the input states the fact](../stated-at.md).
