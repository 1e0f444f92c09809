# A venue that lost its store while it was logged out was taken to have begun a new day

- **Found by:** `AnyVenueTest`, once its model was widened, in seed 2803.
- **How it showed:** Two fills were gap-filled, and nobody was flagged.
- **Cause:** The last saved report was gap-filled, and a later one was resent. That counted as a new numbering, which after a Logout is no loss.
- **Fix:** It is a loss if numbers that never came are skipped before any report is resent. A true new numbering that is past the old one has reports from early on.
- **Test:** `AnyVenueTest.seedsThatOnceLostAFillWithNoFlag`.
- **Cost:** A new numbering is flagged if failed Logons alone have taken it past the old one, and then it resends a report.
