# The promises of version 7, compared with version 6's

A reviewer (a model) that had written none of the code compared the manual with that of 2925636e, and with the goals that the product was built to meet. It worked by reading, and reproduced none of the bugs below.

## Weaker promises

| Promise | What the manual had come to say | Result |
|---|---|---|
| An acknowledgement's token marks a shard that is silent for 250 ms | It "may be marked" | The code keeps it, so its words are back |
| A dismissed input's resend raises nothing | It may be a `conflict` | That is so only for a refused or rejected input. The words are back for suspense |
| Other shards stay fresh while shard 1 is down | They are stale after 10 s | A known issue. It is the cost of [another fix](bugs/shard-cut-off-from-shard-1-is-fresh.md) |
| Either of a pair may return with any disk | Its partner needs `attest` if it stood still | A known issue, and also [a fix's cost](bugs/woken-machine-vouches-for-an-empty-disk.md) |
| An evening's trade under two dates is booked once | It is booked again and flagged once a date is dropped | A known issue |
| A node replaces a damaged file | Not from before its newest snapshot | A known issue |
| A shard that is down holds up no other's fills | A Java thread's can wait two timeouts | A known issue |
| Restarts in turn cost no call | Not if certificates and the admin token change together | A known issue |

Some other rules are narrower because the old one gave a wrong figure or hid a loss, such as a Java edit with no time, or the span in which a FIX copy stands in. Those keep their new words.

## Assumptions and limits

Only facts about the outside world stay assumptions. These were also known issues, and are now only that: two bad disks, a replaced machine, wrong interest rates, a partial FIX copy, a plausible misprint, one site's skipped ticks and the waits while a site is dark.
The assumption about leap seconds is gone, since [a step of all clocks](bugs/three-clocks-stepped-back.md) now only makes answers stale.

Three exceptions stood inside the promises, and are now only known issues: a reply's way back, an HTTP event that a read overtakes, and the first 250 ms after a site is cut off.

Three open bugs had left the list with no fix: a fingerprint of 32 bits from 0.4.0, a false `booked_twice` after a recovery from before a reshard, and a lone restarted node's 10 s of stale answers.

## Pages at odds

| Subject | Settled as |
|---|---|
| A replaced machine's vote | One that hung has none. One that was cut off is a known issue |
| A `duplicate` that was a new fill | The promise stands, and the case is a known issue |
| A repeat "at any later time" | It counts once even when it is refused. Its false flag is a known issue |
| "Only the accounts concerned" | A missing report may be any account's, so it concerns all. Late ticks are a known issue |
| The order of a stale read | A token keeps it, as `Consistency.gate` shows. Java's `STALE_OK` sends none |
| A cut-off site's reads after 20 s | They are refused. **This narrows the words of Minority.** The manual promised both the reads and the refusal, and the goals only allow such reads, so the safer promise stands |

A site's return after 90 s at the peak has not been measured since 0.3.0, and the manual says so again.
