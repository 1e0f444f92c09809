# A stale reason named another client's holding

- **Found by:** a tester of the console (a model).
- **How it showed:** A client's console named a stock for exactly as long as another client held it.
- **Cause:** The stale reasons of a list or a heartbeat were taken to be about prices only. They are gathered from the accounts that depend on those prices.
- **Fix:** A token for some accounts is told no instrument's name, except in its own accounts' reasons.
- **Test:** `ClientsApartTest`, for lists and for both kinds of stream.
- **Cost:** None.
