# A new shard's node that came half a second late threw its head start away

- **Found by** `TextIdentitiesIT.aNewShardCopiesThemBeforeItsParentForks`, once, on a busy machine. It then passed 20 times of 20.
- **How it showed.** Two of a new shard's nodes began it. The third was half a second behind, deleted the fill index that it had copied before the fork, and fetched it all again from another site. No figure was wrong.
- **Cause.** A node that finds its shard begun rebuilds from its peers, and first emptied its folder. [Asking the parent](two-nodes-installed-again.md) tells it so a little sooner than before. Why it was late is not known.
- **Fix.** It keeps the index's segments, as an emptied folder does. Their names say what they hold, so they are either right or never used.
- **Test.** `TextIdentitiesIT.oneOfItsNodesThatComesLateKeepsWhatItHasCopied`, which fails without it. The first test is unchanged.
- **Cost.** None.
