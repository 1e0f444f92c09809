# A dismissed gap came back as a reset

- **Found by:** `UpgradeIT`, before [the proof of a session's hours](../proved-spans.md) was released.
- **How it showed:** An operator dismissed the gap of a session that was away within its hours. Its accounts were at once flagged `reset-VENUE`, although the venue had not returned.
- **Cause:** Writing the connection off begins a new span, and `Attendance` judged the break before it as a new loss.
- **Fix:** The dismissal settles that break.
- **Test:** `UpgradeIT`, on the cluster of 0.5.0.
- **Cost:** None.
