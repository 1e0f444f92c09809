# One split from two sources was applied twice

- **Found by** a tester of the back office (a model).
- **How it showed.** 1,562 shares for 1,250, with no flag.
- **Cause.** Only a second split at the very same nanosecond was refused.
- **Fix.** A split with another's ratio within 14 days is refused. My first rule had no exception, and refused the tests' runs of equal splits seconds apart. One source's two numbers within an hour are now taken as its word that there are two. A source that sends one split twice so, under two numbers and two times, is still believed.
- **Test.** `UnlikelyActionsTest.aSplitThatComesAgainWithAnotherDateAppliesOnce`
- **Cost.** A real second split of the same ratio within 14 days has to be sent as two other ratios.
