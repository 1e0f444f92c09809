# An index's options that were named by numbers were refused

- **Found by:** a tester of the loaders (a model).
- **How it showed:** Three monthly calls of one series had a vendor's numeric ids. All but the first were refused, and their positions waited. Release 0.4.0 took them.
- **Cause:** The [check for two series](two-roots-settle-alike.md) took names with no word for names that differ.
- **Fix:** They are alike. They are still refused if a strike comes twice, or beside a name that has a word.
- **Test:** `UnclearTermsTest.namesShowWhetherAnIndexsOptionsAreOfOneSeries`, whose case of two numbers had asked for the refusal.
- **Cost:** Two series that are named by numbers, share no strike and state no `settles` pass as one, as serial numbers after one word do.
