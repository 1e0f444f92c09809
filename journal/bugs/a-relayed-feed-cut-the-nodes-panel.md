# A relayed feed cut off the console's table of nodes

- **Found by:** CI, at a load average of up to 300. Four cases of `ConsoleTest` failed.
- **How it showed:** In a window of 1,180 pixels, a bottom panel scrolled sideways. That case left the window small, which hid a column from two later cases. In the fourth the page was stale, with reads 10 s old; that did not come again.
- **Cause:** The feeds' panel widens when it says "relayed, 103 ms", as it does on a busy machine. The nodes' panel gave way, and its cells could not wrap.
- **Fix:** A node's state takes a second line. The test restores the window in any event, and prints the panels' text.
- **Test:** `ConsoleTest.relayedFeedsAndLongLagsCutNoPanelOnASmallScreen`, which fails without the fix.
- **Wrong guesses:** That it was only the load, as the next run passed. The one after that failed, and showed the text.
- **Cost:** None.
