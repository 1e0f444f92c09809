# Three scripts that failed only on a busy machine

A model ran each on two cores, beside four busy loops.

| Script | What was seen | Verdict |
|---|---|---|
| A failover after nine trade dates | In one run of two, the account was flagged before the failover. The reason was not printed | It fits [a race in the product](resend-after-its-date-is-dropped.md), which a unit test shows. With that mended, six runs of six passed |
| A restart with no FIX numbers, and a reset | The account was flagged, as it must be. The script gives up if the node takes over 3.5 s to start, which it did in both runs | No race |
| Fills beside a body of names that share a hash | Another caller's fill failed after 4 to 7 s, in four runs of four. With ordinary names it failed too, in both runs that got so far | The names play no part. A starved node can't take 65,536 new accounts within a call's 4 s |
