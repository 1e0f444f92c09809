# A revoked token finished its export

- **Found by:** a tester of the clients (a model).
- **How it showed:** A token read 32 MB of positions three seconds after every node had confirmed its revocation.
- **Cause:** The stream checked the token between pieces, and the long exports did not.
- **Fix:** `ChunkedOutput` can't be made without the check, and runs it before each piece.
- **Test:** `LongRepliesTest.anExportStopsWithNoLastChunkOnceItsTokenIsRevoked`.
- **Cost:** One look-up of the token for each 32 KB. What is already in the socket's buffers still arrives.
