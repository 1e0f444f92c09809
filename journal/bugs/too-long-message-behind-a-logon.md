# A message that was too long was not counted if it came just behind the Logon

- **Found by:** `GapTest`, which failed once on a busy machine.
- **How it showed:** Three such messages told of no loss.
- **Cause:** The engine answers a Logon before the node has taken the connection up, and a message in between had no connection to be counted for.
- **Fix:** The handshake notes it, and passes it on. The checker of changed tests (a model) wrote that.
- **Test:** `GapTest.aMessageThatIsTooLongAtEachResendIsGivenUpAndTold`, which meets the moment only now and then.
- **Wrong guess:** The test was first made to wait for the node's first probe. That changed a failing test's timing, and is undone.
- **Cost:** None.
