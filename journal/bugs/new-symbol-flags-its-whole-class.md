# A change of symbol flags its whole class

- **Found by** a tester of [the fix for a merger's terms](merger-gives-buyer-the-targets-rates.md) (a model). That fix caused it, and stays, as its bug gave a wrong requirement with no flag.
- **How it shows.** The day's file defines the new symbol with only a kind and a price, before the change comes. No term changes, yet the holders of the class's other members are `old_terms`. Only a confirmation of the renamed stock ends that.
- **Cause.** `ReplacedRates.merge` doubts the bare name's defaults, and a later row ends a doubt only for the columns that it changes.
- **Not tried.** Leaving out a `group`, `offset` or `class` that the lost name never stated. A buyer that truly has none would then take its target's with no flag.
- **Fix.** The change of symbol [states its `type`](../stated-at.md#names-that-are-merged).
- **Test.** `LatestTermsTest.aNewSymbolThatWasDefinedBareIsARenameAndFlagsNobody`.
