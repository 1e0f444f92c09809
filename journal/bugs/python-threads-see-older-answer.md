# Threads that shared a Python client saw answers out of order

- **Found by:** A tester of the client libraries (a model).
- **How it showed:** One thread read position 13, and another then got position 12 with no shortfall, as fresh.
- **Cause:** A read was ordered only after the tokens that were held when it began.
- **Fix:** While any read or list is in flight, `LatestAnswers` keeps each account's latest answer, and gives it, aged, in place of an older one.
- **Test:** `test_an_overtaken_call_gives_the_newer_answer` in `test_order.py`.
- **Cost:** An overtaken list of shortfalls may hold an account that has since left it.
