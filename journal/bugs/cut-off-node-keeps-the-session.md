# A cut-off node kept a venue's only connection

- **Found by:** A tester of the FIX connector (a model).
- **How it showed:** The other two sites booked nothing for 90 s, and the venue refused their calls.
- **Cause:** Only a handshake gave up when the cluster could not be reached.
- **Fix:** If other nodes dial too, a node hangs up once no leader has answered it for 10 s. A stalled pipeline is not the sign, since one shard that is down stalls it too.
- **Test:** `EndedCallTest.aNodeThatReachesNoLeaderLeavesTheSessionToAnotherThatDials`.
- **Cost:** Such a session asks each shard one more question a second. If every shard is down for 10 s, a venue that does not resend loses reports, with a flag.
