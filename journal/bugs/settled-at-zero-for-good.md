# A settlement at zero, or far from the mark, was booked for good

- **Found by** a tester who worked from other projects' bug reports (a model).
- **How it showed.** A future marked at 5,000 was settled at 0: -480,000 for 20,000.
- **Cause.** Only a positive price was checked, and only to within tenfold.
- **Fix.** A stock's, bond's or future's price is judged as its mark's move would be. Options keep their own rule, which still passes a stale quote. Two cases in `ExpiryAndOverrideTest` and one in `ExampleIT` settled oil far from its mark, and now settle near it.
- **Test.** `UnlikelyActionsTest.aSettlementIsJudgedAsAMarkWouldBe`
- **Cost.** A worthless stock must be priced or overridden before it is settled at 0.
