# A stream event could be older than a read

- **Showed as:** a Java client read an account, and its stream then gave an answer with an earlier position.
- **Cause:** a read passes the events that are on their way, and only reads went through `LatestAnswers`.
- **Fix:** a session's stream goes through it too, in `StreamOrder`.
- **A wrong guess:** that replacing the answer was enough. If the later answer is out of shortfall and the account is short again by the next epoch, the node
  sees no change and sends nothing, so the subscriber would miss a shortfall. The client now reads such an account again until it agrees with the node, and
  meanwhile gives cursors that resume from a list.
- **Considered:** a gap and a new list for each such disagreement. A client that also sends fills would get several a second from one account near its limit.
- **Test:** `StreamTest.anEventIsNoOlderThanARead`, in `node`, and the two after it.
- **Left:** HTTP callers must compare positions themselves.
  The gateway's `StreamTest.anEventIsNoOlderThanAReadThatHasOvertakenIt` is expected to fail.
