# A venue that uses tag 789 flagged every account each morning

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** It answered no TestRequest, as it waited for the node to fill its own gap.
- **Cause:** NextExpectedMsgSeqNum was read only in a Logout.
- **Fix:** In a Logon it stands for a ResendRequest.
- **Test:** `TakingUpTest.aLogonThatExpectsAnEarlierNumberGetsAGapFill`.
- **Cost:** Nothing.
