# An override that was loaded again undid a split

- **Found by** a tester of these fixes (a model).
- **How it showed.** Equity was 12,000 for 6,000, with no flag. Version 4 has it too.
- **Cause.** The row was compared only with the converted price.
- **Fix.** A row with the standing override's own price, operator and reason is a duplicate.
- **Test.** `MarkGateTest.anOverrideThatIsSentAgainAfterASplitIsARepeat`.
- **Cost.** To set that same price in the new shares, give another reason.
