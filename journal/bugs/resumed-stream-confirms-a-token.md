# A resumed stream's old event confirmed a token

- **Found by:** a tester of the clients and connectors (a model), from the code.
- **How it showed:** Only in a test. A token that lacked a shard's position lost its mark at the stream's first event, so a read with it could miss the input that it stood for.
- **Cause:** The node checks with its leader before it resumes, but then begins with events from before that check.
- **Fix:** Only a list clears the mark.
- **Test:** `StreamTest.anOldChangeAfterAResumeDoesNotConfirmAShard`.
- **Cost:** A stream that resumes with such a token keeps the mark, so its reconnections and reads with its tokens check with the leader.
