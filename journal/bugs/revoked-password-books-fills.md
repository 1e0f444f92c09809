# A FIX session went on booking after its token was revoked

- **Found by:** A tester of the connectors (a model).
- **How it showed:** A venue was logged on at a node whose shard was down. Its token was revoked in the other shard, where its fills were then booked for as long as it sent them.
- **Cause:** An open session was let through whenever its node could not be sure of the token, so that it would outlast an election.
- **Fix:** While its node may miss a revocation, a session keeps asking every shard, with the HTTP gateway's own check. Closing it at once, or after 20 s, would have cost the fills of a venue that can't resend.
- **Test:** `MissedRevocationTest`.
- **Cost:** A query of each shard for each session, about once a second, while a node is out of touch.
- **Later:** A node that reached no shard [booked what it had held](held-reports-outlive-their-token.md).
