# Certificates that were renewed after a fast clock were taken for replaced ones

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** The first node to restart was refused by both peers.
- **Cause:** Nodes order certificates by their dates, which came from the clock alone.
- **Fix:** A new certificate is dated after each one in the folder that is valid by now. The two days by which certificates are dated back leave room for that.
- **Test:** `ProvisionerTest.aRenewalIsDatedAfterCertificatesThatAFastClockMade`.
- **Cost:** None. A renewal on a clock that is over two days slow is still refused by the peers, and must be made again.
