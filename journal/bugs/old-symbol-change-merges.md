# A change of symbol from 0.3.0, loaded again, merged two companies

- **Found by** a tester of the operator's tools (a model), on a real cluster.
- **Showed** as 1,000 FB that became META.
- **Cause.** A repeat was known only by spans, which that release did not keep.
- **Fix.** A row with no time whose old name once meant its new one is a repeat.
- **Test.** `ActionOrderTest.aChangeOfSymbolFromVersion3IsARepeatThoughItsOldNameHasBeenReused`
