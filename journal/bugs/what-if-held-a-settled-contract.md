# A what-if held a settled contract

- **Found by:** A tester of the desk's tools (a model).
- **How it showed:** A proposed sale of a settled future was paired as a spread, and showed an excess of 25,000. The real fill left a shortfall of 20,000.
- **Cause:** A settled instrument stays listed, and no copy of the market said that it was settled.
- **Fix:** The frozen market says so, and the proposed fill turns into cash at the settlement price. An option that awaits its deliveries stays a lot, as it does in the ledger.
- **Test:** `QueryFlagsTest.aWhatIfEqualsTheFillThatFollowsIt`.
- **Cost:** Such a what-if values a copy of the whole account, because a worker does not know what is settled.
- **Not chosen:** A refusal, since the figure can be known.
