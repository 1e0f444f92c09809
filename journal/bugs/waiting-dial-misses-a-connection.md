# A dialled Logon that waited did not know of a connection that came and went meanwhile

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** The gap `reset-VENUE`, though nothing was lost.
- **Cause:** The earlier connections were looked up once, at the dial.
- **Fix:** They are looked up twice a second until the answer comes.
- **Test:** `TakingUpTest.aDialledLogonGoesOnFromAConnectionThatCameAndWentWhileItWaited`.
- **Tried and dropped:** On paper only: holding the venue's answer for a fresh look. A node that was cut off just then would give the connection up as one that never was, while the venue sent fills.
- **Cost:** A query for each shard while a Logon waits.
