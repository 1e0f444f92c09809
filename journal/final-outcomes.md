# Every row gets a final outcome

`INVALID`, `OVERLOADED` and HTTP's 400 say that a call changed nothing. A call is cut into batches, by shard and by size, and one
batch's failure used to be given to the whole call.

## The rule

`ListAcks` waits for every row before it gives such a failure. If any row was taken, an invalid row becomes `refused`, and a lack of room becomes
`UNAVAILABLE`. A refusal is final only if no other copy of the batch can still be applied.

## Options

| Option | Verdict |
|---|---|
| Check the whole call first | Done for names, which the client can check. It can't be atomic across shards or against the journal, so the rule is needed anyway |
| Call every mixed end `UNAVAILABLE` | A sender would resend for ever, and a FIX session would stick on one bad report |
| Mark all rows of a refused batch `refused` | Rejects good trades for another's fault |
| The node drops the rows at fault and journals the rest | Two copies could drop different rows, and a request's memory goes by index |
| Resend the innocent rows as a new call | A new stamp would let them undo a later row of the same list |
| Send a refused batch again in halves, under its stamp | Chosen first, and undone. The halves went behind later batches, so a list lost its order, and 60 bad rows took longer than a call may from the far site |
| Send a call's batches one at a time | A round trip for each 256 rows of terms |
| **The node journals the batch with the rows at fault marked** | Chosen. Marked records keep their index, so a request's memory holds. Postings have no such memory, and are left out. One round trip, in the batch's own turn |

A batch that is a whole call is still refused whole, as the manual promised.

## Late copies

From version 5 a shard remembers which records of a request it refused. It keeps no reason, since replicated state holds no sentences, so
a caller that hears only from the late copy is told to send again. Postings have no request id, and a refusal of one is `UNAVAILABLE` while another copy is unaccounted for.

The first form of this turned every refusal after a resend into `UNAVAILABLE`. A node that is slow for 30 ms causes a resend, so a busy machine gave 503 for plain
mistakes. A refusal now waits up to a second for the other copy's answer.
