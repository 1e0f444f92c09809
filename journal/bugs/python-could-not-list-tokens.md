# The Python client could list tokens only in its first call

- **Found by:** A tester who checked clients' records against the promises (a model).
- **How it showed:** `get("/v1/tokens")` was rejected with "this call takes no parameter 'after'".
- **Cause:** The client passes its read token with every call, and that route took none.
- **Fix:** The route takes it. The list was always confirmed with each leader, so it covers any token.
- **Test:** `test_questions_are_answered_in_exact_decimals`.
- **Cost:** None.
