# A reshard was refused just after a recovery had been dismissed

- **Found by:** `WitnessesIT`, which failed now and then.
- **How it showed:** `reshard` said that a recovery was still open, after `dismiss --gap recovery` had been acknowledged.
- **Cause:** The command read each node's status, and a follower's can lag.
- **Fix:** It asks with a confirmed read.
- **Test:** `WitnessesIT`, which now reshards straight after the dismissal. It shows the old race only now and then.
- **Cost:** None.
