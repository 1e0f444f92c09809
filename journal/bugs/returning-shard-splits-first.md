# A returning shard read what had waited for it in the wrong shares

- **Found by** a tester of the operator's tools (a model), on a real cluster, and a tester of shards.
- **Showed** as twin accounts in two shards that differed for good.
- **Cause.** Its first epoch applies what is due, and only inputs about new options were converted.
- **Fix.** `ActionsAhead` converts terms, vectors and settlements, and doubts what it cannot convert exactly.
- **Test.** `ReturningShardTest`
- **Wrong guess.** That was not enough: the sender's resend was known as old by shard 1's history alone. Shard 1 now carries the figures as it read them.
