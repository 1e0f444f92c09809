# A reshard ended the alert on a certificate that was still in use

- **Found by** a tester of the operator's tools (a model).
- **Showed as:** the metric said ten years, while the peer port had 30 days left.
- **Cause:** the gateway read the renewed file as it started again, and the peer links did not.
- **Fix:** the metric is the earlier of that and what the node started with.
- **Test:** only its script, as it needs a certificate that is about to expire.
- **Cost:** none.
