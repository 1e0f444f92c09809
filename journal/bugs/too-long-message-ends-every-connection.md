# One message that was too long ended every later connection

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** After its loss was told and dismissed, each Logon was cut off again, and new losses flagged every account. Only a new numbering ended that.
- **Cause:** The check of the numbering asks for all from the last report on, which had that message. It was then counted against the next number, which was not used yet, so the next Logon passed for a new numbering.
- **Fix:** It is counted against the first number that the latest request still lacks. Once it is given up, checks leave it out. If a check fails, the number may be another message's, and is asked for again.
- **Test:** `NumberingTest.aMessageThatIsGivenUpAsTooLongEndsNoLaterConnection`, and the two that follow it.
- **Weighed and dropped:** Skipping its bytes and keeping the connection. A length that is only garbled would swallow the messages behind it.
- **Cost:** Only the node remembers the number. Until a later report is saved, another node tries three times and tells the loss again.
