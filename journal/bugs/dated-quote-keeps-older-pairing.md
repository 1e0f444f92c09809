# A quote that came late kept the former quote's pairing

- **Found by** a tester of these fixes (a model).
- **How it showed.** A right quote was flagged `unquoted_option`, and after a fall of 10% the flag ended.
- **Cause.** My first version knew the underlying's mark only at the option's last two anchorings.
- **Fix.** Each mark has a short history of its levels. See [options-at-the-marks.md](../options-at-the-marks.md).
- **Test.** `OptionsAtTheMarksTest.aQuoteThatComesLateGoesWithThePriceOfItsOwnTime`.
- **Cost.** 152 bytes of state for each instrument that is no option, and one more row read for each of its marks.
