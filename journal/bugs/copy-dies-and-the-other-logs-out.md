# One FIX copy's Logout closed the other's dead connection

- **Found by:** A review of the recorded assumptions (a model).
- **How it showed:** A fill that the venue then sent on the dead connection was missing with no flag.
- **Cause:** `Session.closeCovered` took the time that we last heard of a connection for the time that the venue last used it.
- **Fix:** The dead connection is closed only once its declared hours are over.
- **Test:** `ProvedHoursTest.norAfterItsOwnLogout`.
- **Cost:** With `hours = "none"`, such a night is flagged until the dead copy, or the other's sequence, returns.
