# A resumed stream gave an answer that was older than its token

- **Found by:** a reader of the project's own records (a model).
- **How it showed:** A subscriber read an account, resumed its stream with that read's token, and got the account's earlier answer.
- **Cause:** The token only made the node wait. The changes since the cursor were then sent whatever their tags.
- **Fix:** A change that is older than a token which the subscriber gave ends in a `gap` and a new list.
- **Test:** `StreamTest.aResumeWithALaterTokenGivesAGapAndNoOlderAnswer`, in `node`, and the two after it.
- **Cost:** Such a subscriber does not hear of an account that entered and left meanwhile. One that wants every change gives no token, or only the stream's own.
- **Not chosen:** The same for a Java client's session. A program that saves one fill before it resumes would lose the changes that it is promised.
- **Left:** [a read can overtake an event](what-a-node-cannot-know-of-its-caller.md).
