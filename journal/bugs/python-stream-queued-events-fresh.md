# The Python stream called queued events fresh

- **Found by:** A tester of the client libraries (a model).
- **How it showed:** A busy subscriber resumed after 2,500 changes, and was given an event 2.6 s old as fresh, with an age of 60 ms.
- **Cause:** The quickest heartbeat so far counted as undelayed, even the first one behind a backlog.
- **Fix:** `NodeClock` counts `sent_ms` from when the request went out, until heartbeats have kept pace with the quickest arrival for 250 ms.
- **Test:** `test_heartbeats_behind_a_backlog_are_as_old_as_they_have_waited` in `test_replies.py`.
- **Cost:** For its first 250 ms, a stream's ages include the time that it took to connect.
- **Rejected:** Counting from the request for good would leave a stream stale for minutes after one slow handshake.
