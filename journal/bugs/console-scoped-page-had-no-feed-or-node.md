# A page for some accounts denied the feeds, and offered no other node

- **Found by:** A tester of the console (a model).
- **How it showed:** It said "No feed has sent prices." beside "Live". When its node died, it offered none.
- **Cause:** An unknown status was drawn as an empty one, and only the status had the nodes' URLs.
- **Fix:** The note needs a status. `GET /v1/nodes` tells any reader where the nodes are, and nothing of their state.
- **Test:** `ConsoleModulesTest.aTokenThatMayNotSeeTheStatusIsNotToldThatNoFeedHasSentPrices`, which failed without the fix, and `ConsoleMarksTest.aTokenForSomeAccountsGetsEveryWarningAndIsOfferedOtherNodes`.
- **Cost:** Such a token learns the nodes' addresses, as a Java client's folder tells it.
