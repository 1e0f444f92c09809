# A node that came back booked the reports of a revoked session

- **Found by:** A model, as it mended [a related bug](revoked-password-books-fills.md).
- **How it showed:** A node that reached no shard took an open session's reports after its token was revoked, and booked them when it was back.
- **Cause:** The token was checked only as a message came, and a node that could not tell let it through. The node then saves reports in its own name.
- **Fix:** A report that comes while its node may miss a revocation waits in the pipeline until the node is current, or a leader has cleared the token. If that is revoked, the report is
  rejected and logged, and the gap `revoked-COMPID` is saved before the bookmark moves past it. The flag is needed since the report may be a true fill from before the revocation.
- **Test:** `MissedRevocationTest.whatANodeHeldWhileItReachedNoShardIsBookedOnlyIfTheTokenIsStillGood`.
- **Weighed and dropped:** Leaving the reports in the socket. The engine would end the silent connection, and a venue that can't resend would lose them though its token was good.
  Asking anew for each batch: a shard that is down makes each answer take a second, so a leader's word holds for 2.5 s.
- **Cost:** A second query of each shard while a node is out of touch, and a wait of up to a second for the first reports then. To replace a token while the session's node is out of touch can flag every account until that is dismissed.
