# One envelope for every reply

Each query used to build its own tag, token and stale marks, and those with no answers in them had none. Ages were fixed at various points before the reply was made.

## The rule

- A node sends an `Envelope` with every result that read replicated state: a tag that covers it, and whether the node is out of touch.
- The client's `Seen` carries that, with the token, the shards that are behind and the moment at which its ages were right. `FirmQuery` is the only place that joins shards.
- `JsonViews.enveloped` writes it, for HTTP and for the commands. `Seen.written` works the ages out as the text is made.

## Options

| Question | Options | Chosen |
|---|---|---|
| Which position does a question about the past cover? | The past one would let the next read skip its check with the leader. None lets a caller go back | The node's present one, which has passed the call's gate |
| How to count the time of encoding? | Sending rows as they are encoded changes every reply to a chunked one. A hole for the age, as the stream has, needs two texts for each row | Encode again with an allowance if the first try took longer than it allowed for. `export` ages each row as it prints it |
| A new process takes long over its first text | Printing that age marks a healthy cluster's answers stale | A command asks again if only its own start made a short answer stale. `export` warms its writer first |
| An acknowledgement's old position for another shard | Zero is free, but gives up order for a caller that also takes stale answers. Always waiting stalls fills while that shard is down | Ask it beside the input, one question at a time for all calls, and after 250 ms keep the old position with a mark that makes the next read ask the leader |
| Shared doubts past a shard's limit | A second round of questions is exact, but at another position | Shards send them all, and name holders for the first 100,000 names |

## What it does not do

A node can't know that it is cut off until it has heard nothing for a while. For the first 250 ms a read with a token is answered fresh, with prices that are that fresh,
as the promise about a minority says: "marked stale once their prices are 250 ms old". A shorter time would mark reads in every ordinary election.
