# A stock at zero made its option's zero right

- **Found by** a tester of prices and the margin engine (a model).
- **How it showed.** A put at 0 for 30 lost its flag when its stock was quoted again.
- **Cause.** The trusted quote was dropped while the underlying was at zero.
- **Fix.** It stands still instead.
- **Test.** `MarkGateTest.anOptionsMisprintIsNotWashed`.
- **Cost.** None.
