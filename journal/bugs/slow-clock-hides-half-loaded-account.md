# A load from a slow clock raised no flag

- **Found by:** a tester of the core (a model).
- **How it showed:** an account's second load came from a host whose clock was a minute slow. Reads during it showed a shortfall of 4 million with no `half_loaded`.
- **Cause:** a load's notice is dated by its sender, and one from before the account's last was taken for a late copy.
- **Fix:** such a notice is kept, and flags the account once a position follows it, which none does after a late copy. Dating notices by the cluster's clock was rejected: a Java call can't wait to ask.
- **Test:** `OpeningsTest.aLoadFromASlowClockIsFlaggedOnceItsPositionsCome`.
- **Cost:** a late copy of an earlier load's notice, followed by positions that have none, flags the account until its next load or statement.
