# Forked Python workers got each other's answers

- **Found by:** A tester of the client libraries (a model).
- **How it showed:** Without TLS, over half of four workers' reads gave another account's answer.
- **Cause:** The children shared their parent's pooled socket.
- **Fix:** A child gets new connections and locks. An inherited feed or stream raises `Unavailable`, since its thread is gone.
- **Test:** `test_a_forked_child_has_its_own_connections_and_no_stream` in `test_order.py`.
- **Cost:** None.
