# Late shares of a merger's target missed the flag of their buyer's fraction

- **Found by:** the wide weeks of `AnyOrderTest`, which a model wrote (seed -17982).
- **How it showed:** Cash was -47.715 for -48, with no flag.
- **Cause:** The buyer's late split had only an estimate of its last old price. A late opening in the target went through that split, and only the target was checked for estimates.
- **Fix:** The buyer is checked too.
- **Test:** `RareWeeksTest`.
