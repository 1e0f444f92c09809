# A copy of a wrong state outvoted the right one

- **Found by** a tester of the core (a model).
- **How it showed.** The leader had diverged, and the third node came back empty. It copied the leader, the two outvoted the right replica, and a saved deposit was gone everywhere.
- **Cause.** Any two equal hashes counted as a majority.
- **Fix.** [A copy is no second opinion](../disputes.md#whose-hash-counts), and answers nothing while its source is disputed.
- **Test.** `DisputeTest.aCopyOfTheWrongStateNeitherAnswersNorOutvotesTheRightOne`, `StateHashesTest`.
- **What failed.** In my first rule the valuations, which each replica works out itself, would have let the copy vote after all. They are compared only for equal facts.
- **Cost.** If one replica diverges just after another has restarted, all three may wait 10 s and a replay, where two used to go on.
