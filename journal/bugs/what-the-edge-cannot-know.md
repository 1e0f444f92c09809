# Six faults at the edges that the cluster can't tell from right use

Testers (models) showed each. Their scripts in faults/ still fail. No change was tried: in each, the cluster sees the same as in a case that must stay quiet.

| Script | It looks just like | What closing it would cost |
|---|---|---|
| `load_in_several_calls_unflagged` | The whole load of an account that really is short | A flag on every account that is opened by one call. `LoadNotices` gives the sign |
| `delayed_request_undoes_a_change` | A new request on a pooled connection that had been idle | Dating a request from its connection's last reply would refuse ordinary changes from any pool. Only the caller can date it |
| `one_trade_under_two_sources` | Two venues that number their executions alike | Comparing times and figures too could flag it, with a look-up under every other source for each execution. The source is part of a trade's identity |
| `venue_that_answers_no_probe` | The same venue when it is idle | A flag on the whole firm between its heartbeats. `AnyVenueTest` showed that a venue's very first connection is judged so too, until its first answer |
| `killed_while_dialling_flags` | A venue that answered the Logon and sent fills to the node as it died | Silence about those fills, if its numbers are then reset |
| `full_shard_flags_nobody` | A fill that its sender will send again, as it was told to | The refusal can't be journaled, so every answer of the shard would be stale while it is full, and the mark would end before the resend |
