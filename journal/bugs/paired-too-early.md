# Nodes said that they were paired before either could restart

- **Found by** a tester with a recorder of histories (a model).
- **How it showed.** Both survivors showed `paired`, one crashed, and the shard waited for the dark site.
- **Cause.** The gauge and the log line meant that a node had made its promise. A restart needs the other to hold it.
- **Fix.** Both now wait until each holds the other's promise. The voting rule is unchanged.
- **Test.** `PairTest.eitherMayCrashFromTheMomentThatOneSaysItIsPaired`.
- **Cost.** `paired` shows a round trip later.
