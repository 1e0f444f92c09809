# A saved account got 404 as a node came back

- **Found by:** A tester of the core (a model), on tightening a check of the recorder that an earlier tester had loosened after seeing this very reply.
- **How it showed:** An account was acknowledged while a node was paused. As that node resumed, reads with `?stale=ok` got "there is no account", for 6 of 11 accounts.
- **Cause:** A read that finds nothing has no envelope, so the gateway asked a second question to learn whether the node was in touch. The node caught up between the two.
- **Fix:** After that question the gateway reads again, from its position on. Only that read can give 404.
- **Test:** `ReadEndpointsTest.anAccountThatComesAsTheNodeGetsBackInTouchIsNotDenied`. It calls a method that the fix added, so only the finder's script was seen to fail on the old code.
- **Cost:** A third local call for each 404.
