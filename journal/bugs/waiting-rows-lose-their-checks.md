# A row that waited for its instrument lost its checks

- **Found by:** A tester of the CSV loaders (a model).
- **How it showed:** A short that only its value showed was booked long, and a fill that stated a multiplier of 1,000 was booked at 100, once the symbol was defined.
- **Cause:** The checks of a row's value and multiplier needed the definition, and were skipped without it.
- **Fix:** The value's sign is checked anyway. The multiplier that a trade or position states, or that its value and price imply, goes to the shard as its currency did, and flags the account unless the definition agrees. Refusing such rows would have let one new symbol hold up a broker's file.
- **Test:** `UnclearFilesTest.aRowThatWaitsClaimsItsMultiplier` and `aPositionThatWaitsKeepsItsChecks`.
- **Cost:** A value shows a multiplier to about 1%, so fees in it can raise a false flag for an uneven one. A future that is not defined yet is refused if its value is negative and its quantity is not.
- **The first fix had three faults,** which a second tester (a model) found. Only a trade's release compared the claim, so every position that waited stayed flagged. A mark in euros or 32nds refused the file. And a claim outlived the bust of its only row. `DropCopyInputsTest` has the first and the last.
  The same tester then found that it outlived a correction of the row's symbol too.
