# An old confirmation trusted a misprint under an override

- **Found by** a tester of these fixes (a model).
- **How it showed.** On the release, equity was 800,000 for 100,000.
- **Cause.** The check for a repeat saw a stock's hidden doubt, and not an option's.
- **Fix.** It asks both tables.
- **Test.** `MarkGateTest.anOverrideHidesNoMisprintFromAnOldConfirmation`.
- **Cost.** None.
