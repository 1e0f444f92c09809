# With a witness down, a broken link took a site out

- **Found by:** A tester of the replicated core (a model).
- **How it showed:** The leader stayed at one end of the link, and left the site at the other end out.
- **Cause:** It overlooks a detour while a follower is far behind, which a dead witness always is.
- **Fix:** Only nodes count for that.
- **Test:** `NineVotersTest.aBrokenLinkTakesNoSiteOutWhileAWitnessIsDown`.
- **Cost:** None.
