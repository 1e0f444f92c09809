# A long message behind a numbering's first report ended every connection

- **Found by:** a tester of the connectors (a model).
- **How it showed:** A venue that was away before the day's first report queued a fill, a message of over 256 KiB, and a fill. Every later Logon was asked for it and cut off, and no later fill was booked.
- **Cause:** Until a Logon is judged to go on with its numbering, a bookmark with no report stays at the start. The long message ended each connection before that, so it was missing again on the next.
- **Fix:** Giving the message up settles that judgement there, as a loss is told anyway. The bookmark then has the first report, and the next connection checks by it.
- **Test:** `NumberingTest.norDoesOneJustBehindTheNumberingsFirstReport`, which failed without the fix.
- **Weighed:** Taking the number out of what is missing. With no report to check by, a new numbering's fill under that number would be passed over.
- **Cost:** Nothing.
