# nginx held back the stream

- **Found by:** A tester of the clients (a model).
- **How it showed:** Behind an nginx that spoke HTTP/1.0 to the node, heartbeats came in bursts, 300 ms late at the median, and still said fresh. With HTTP/1.1 they were on time.
- **Cause:** nginx passes on a reply with no chunks only when its buffer is full.
- **Fix:** Every streamed reply has the header `X-Accel-Buffering: no`.
- **Test:** `ApiTest.headAllowAbsoluteTargetsAndOldCallersFollowTheRfcs` checks the header.
- **Cost:** A long export through nginx goes at its reader's pace, as it does with no proxy.
