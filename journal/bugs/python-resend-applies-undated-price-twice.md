# The Python client applied an undated price twice

- **Found by:** A tester of the clients (a model).
- **How it showed:** A resend after a slow reply undid another client's later price, and hid a shortfall.
- **Cause:** Each gateway dates an undated row anew, and the client required a time only of fills and cash.
- **Fix:** It requires one of prices, exercises and assignments too. Dating them in the client would have hidden that their time is unknown. See [the design](../values-in-time.md).
- **Test:** `python/tests/test_on_a_cluster.py`, where such rows raise `ValueError`.
- **Cost:** Programs must add the time.
