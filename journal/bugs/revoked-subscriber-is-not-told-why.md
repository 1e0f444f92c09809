# A revoked subscriber was sometimes not told why its stream ended

- **Found by:** `TokenTest`, which failed now and then.
- **How it showed:** A token was revoked just after its stream had opened, and the stream closed with no error event.
- **Cause:** A revocation during the opening list closed the connection, so as not to complete half an event. It did so even if none of the list had been sent.
- **Fix:** The error is sent unless part of the list has gone.
- **Test:** `RevokedSubscriberTest`.
- **Cost:** None.
