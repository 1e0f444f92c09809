# Reads stalled under Live with six windows

- **Found by:** A tester of the console, in Chromium (a model).
- **How it showed:** No read came back.
- **Cause:** A browser makes six connections to a node, and each window's stream keeps one.
- **Fix:** The page says that its reads are held up, why, and offers other nodes. The limit was [raised later](six-windows-stall-reads.md).
- **Test:** `ConsoleMarksTest.aPageWhoseReadsGetNoConnectionSaysSo`.
- **Cost:** Nothing that was measured.
