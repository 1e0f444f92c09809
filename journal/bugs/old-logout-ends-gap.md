# A paused node's old Logout ended a later gap

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** A lacked 900 shares, and its flag ended when a1 woke.
- **Cause:** Any Logout closed the session's gap.
- **Fix:** A Logout closes only its own connection. See [the design](../session-progress.md).
- **Test:** `SessionsTest.anOldConnectionsReportsNeitherEndAGapNorOpenOne`.
- **Cost:** That of the design.
