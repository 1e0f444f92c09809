# A statement by HTTP was journaled without its token's name

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** The journal had only the `operator` that the call gave.
- **Cause:** The gateway books it through the node's own client, and did not sign it.
- **Fix:** It signs the operator's name, as for every other input.
- **Test:** `StatementApiTest.aStatementIsJournaledUnderItsTokensName`.
- **Cost:** None.
