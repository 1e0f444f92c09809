# Yesterday's numbering was taken for today's after a failover

- **Found by:** `AnyVenueTest`.
- **How it showed:** A venue that had lost nothing flagged every account, with `reset-V`.
- **Cause:** A connection that had logged out at another node was kept for ever. Once today's numbers had passed it, it could be nearer to a Logon than today's lagging bookmark.
- **Fix:** A new numbering takes up the connections that have logged out.
- **Test:** `AnyVenueTest.aWellBehavedVenueEndsWithExactFiguresAndFlagsNobody`.
- **Cost:** If one of two copies begins a new numbering while the other is logged out and keeps its own, the other is asked for everything once.
