# A fill for an account's name in another case did not flag that account

- **Found by** a reader of the project's own records (a model).
- **Showed as:** a fill for `a` waited in suspense, and `A`, which lacked it, was answered as complete.
- **Cause:** names are case-sensitive, and nothing compared them otherwise.
- **Fix:** while inputs wait for an undefined account, each account whose name differs from it only by case or leading zeros says `look_alike`. The two names mostly hash to different shards,
  so each leader asks the others for their undefined names twice a second, and journals only those that are like one of its own.
- **Test:** `LookAlikesTest`.
- **Considered:** booking the fill to `A`. A firm may have both accounts, and define the second later.
- **Cost:** that query. Another shard's flag comes within a second, and only for the first 4,096 undefined names of a shard.
