# How an answer's age is bounded

## The problem

No answer may be silently more than 250 ms old, whatever feeds and clocks do. But a failover stops commits for about
150 ms and the far site hears 17.5 ms later, so every millisecond of caution in the bound risks a needless stale answer.

## Decision

An epoch carries each feed's watermark with two stamps: its source time, and the monotonic time at which a site heard it.
The age is the larger of the two bounds. The epoch's own time is never used, since a new epoch from a dead feed is stale.

| Part of the far site's worst age in a simulated failover | ms |
|---|---|
| The last epoch before the loss, the election (115) and the first commit (36) | 157 |
| Telling the far site | 17.5 |
| Not knowing which way the round trip's 35 ms was spent | 17.5 |
| Total | 192 |

The last row could go by assuming a symmetric path. It stays: a pong proves only that it was written after its ping left.
The stated error of a feed's clock is 10 ms. It is added to the other bound, so at the far site it costs nothing.

## Choices

**A new instrument.** Its feed's watermark says nothing about a tick that was held while it was undefined. I first meant
to compare journal positions, but a replica that restores a snapshot does not know where each instrument was defined. A
watermark instead carries a digest of its feed's set of instruments, which is the same however a replica got there. At
first a definition made the whole feed stale until the next epoch committed; [late-ticks.md](late-ticks.md) limits that to the holders.

**A feed that lies.** Taking the least watermark of all sites would expose a feed that loses instruments, but one lagging
site would then make all three stale. The leader takes the greatest. Each site then lowers it, for its own answers, to the
earliest tick that it has and the journal lacks, by 50 ms at most: an older tick [ages only its holders](late-ticks.md).

**Which clock to believe.** Taking the most cautious of all clocks lets one bad host make the whole cluster stale and
refuse every tick. The median tolerates one. A node still counts its own clock when that is the later, so a fast clock
costs only that node's answers.

**A dark site's vote** used to lapse after 10 s. The survivors then went by the later of their clocks, so with one 0.1 s fast every
tick on its way to the leader looked old and was flagged, and replies waited for flags without end. Now ticks grow old by the earlier clock,
which is safe because a tick with no flag ages its whole feed. The vote no longer lapses, but is widened by the drift that it could have had.
Freezing it would keep ages low for good, but would let a survivor's clock drift slow unnoticed. In the desk's fake shard, with B's clock 0.1 s fast and
A dark for 15 s, C's worst age fell from 188 ms to 79. After 5 minutes it is 188 again, and 271 while B loses ticks, where flags had held it at 191:
C is then stale rather than stalled. It has not been tried on real machines.

**A step may be a correction.** Holding the starting wall time for ever never heals a cluster that was started with wrong
clocks. Following every step lets a backward one hide a lagging feed. Nothing on the host tells the two apart, but the
feeds do: a watermark proves that the true time is at least that. So a node follows a step after 10 s, and no further back
than its feeds have proved.

**A future tick that got in** would block its instrument until that date. An epoch can take the date off such marks. The
leader does so only when a live feed agrees with its clock, because to a slow clock every mark looks future.

## Each fault of a clock

Nodes ping each other every 50 ms, or 500 while no price moves. The comparison can't see an error below half the far round trip.

| Fault | Effect |
|---|---|
| Clocks stepped back, at one node or all | None: wall time is held to the monotonic clock |
| One clock slow from the start | Its peers outvote it |
| A clock fast, or stepped forward | That node's answers are stale until it is corrected; it admits no future tick |
| A clock fast while a site is dark | The dark site's last vote still counts, but allows for 30 ms more drift each minute. That is added to the other survivor's ages, up to the fast clock's error and a round trip |
| Two or three clocks slow from the start | Ticks are refused as future, so answers are stale. A feed that lags by the same amount would pass as fresh |
| A wrong clock is corrected | The node follows the step after 10 s, as far as the feeds' watermarks of the last 5 minutes allow |
| Wrong clocks admitted a future tick | Once they are right, all answers are stale for about a second, while an epoch removes the tick's date and the sites ask for images |

## What the tests found

Three real desks run over a fake sequencer, and every simulated millisecond each site's age is compared with the ticks
that were sent. 600 seeds of random faults pass. The tests found one hole: when wrong clocks were corrected, watermarks
journaled just before stayed fresh for 250 ms although a future tick was hiding real ones. The reader now checks the
latest mark's date too.

Seven planted bugs, against the 101 tests of the time:

| Bug | Tests that failed |
|---|---|
| A peer's watermark is believed after a lost message | 50 |
| A watermark covers instruments defined after it | 48 |
| A gap in a feed's numbers is ignored | 47 |
| A new leader trusts earlier uncommitted epochs | 46 |
| Peers' clocks are ignored | 5 |
| Wall time is not anchored | 3 |
| The monotonic bound is dropped | 0 |

The last was a surprise. Once wall time is anchored to the monotonic clock, the source-time bound already grows at the
right rate, and the second bound matters only when the anchor itself moves back. It is kept as a second line of defence,
and now has a test of its own.

## What remains

If two or three clocks are slow by the same amount from the start, and a feed lags by just that amount, it looks fresh.
Nothing that the cluster can observe differs from a healthy day.
