# The Python client forgot what its stream had shown

- **Found by:** A tester of the client libraries (a model).
- **How it showed:** The stream showed position 15 and then resumed at a site that was cut off. The next read gave position 13, with no shortfall.
- **Cause:** The session was a set of tokens, and each event's token replaced the last, even if it had seen nothing.
- **Fix:** `Session` merges all tokens into one, by the greater position. A shard's mark for a check with its leader stays until a later call's reply. That also ends the failure of every call after 700 observed tokens or a malformed one.
- **Test:** `test_order.py`.
- **Cost:** The Python client now depends on the text of a token.
