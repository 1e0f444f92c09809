# A full node that restarts while a site is dark leaves its shard waiting

Open. No input is lost.

- **Found by** a tester of the operator's tools (a model).
- **Shows as:** a1 has stepped aside with a full heap, and then the leader's site goes dark. The operator stops a1 with SIGTERM, and starts it with a larger heap. The shard waits for the dark site or for `attest`, although such a stop should hold nobody up.
- **Cause:** a node that has stepped aside takes no entries, so its log has none of the new term. Without one it makes no promise to its partner, who then can't vouch for its next start.
- **Not tried:** letting a stopping node write the entries without applying them. It changes when a promise may be made, so the model and the simulator would have to pass with it first.
- **Test:** `faults/operator/full_heap_restart_waits_for_dark_site.py` is expected to fail.
