# A fill outside its token's scope failed other calls

- **Found by:** a tester of the clients and connectors (a model).
- **How it showed:** Ten Java calls with another source made 195 of 200 good calls fail as `FORBIDDEN`.
- **Cause:** Calls share a frame, and a node refused the frame whole.
- **Fix:** The node takes such rows out, as it does invalid ones, and the others go on in their turn. A frame that is all of one call is still refused whole. Sending the good rows again from the client would have let later calls pass them.
- **Test:** `ScopeTest.aFillOutOfScopeFailsNoOtherCall`.
- **Cost:** A lookup for each trade of a token that names its sources.
