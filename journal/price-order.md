# Which price is the latest, and what a watermark covers

Testers (models) found a dozen ways to get an old price with no flag. They had two causes. The desk took the order in which prices arrived for the
order in which they were published. And it journaled a watermark first, and found out afterwards which instruments that did not cover.

## Two prices for one time

**A copy of a feed orders two prices only if it saw one follow the other in an unbroken sequence.** `Ties` has the rule.

| The price comes in | What happens |
|---|---|
| The next message of a copy that had the standing price | It is a correction, and wins |
| The next message of a copy that is up to date, while a coarse time is still the present one | It wins, whatever dates the other copies have counted |
| A repeated or overtaken message | It is dropped |
| A replay, or a copy that is behind the journal | It is withheld until the copy has caught up. By then most agree. The rest are put to the other sites |
| An image after a gap or a restart | It is put to the other sites, and never replaces the journal's. If none knows, the mark is doubted |
| An image with the next number | It is a correction, unless this site has seen that price replaced and the feed had already passed that time |

A site gives no watermark and no mention for a feed while it withholds a price of it. Prices are compared as the feed gave them, so the ledger tells the desk what a lowered mark was before its dividends.

| Option | Verdict |
|---|---|
| Drop every tick of a message whose watermark is old | A restarted Java publisher sends ticks before its first watermark, and a true correction among them would be lost |
| Dispute every disagreement at once | A copy that lags on a feed with whole seconds would always have a dispute open, and could never vouch for its feed |
| Dispute every row of every image | A feed that sends nothing but images could never correct a price |
| Count corrections and dividends in fields of their own | It is the cleanest, but changes epochs, relays, snapshots and the rules of splits. The desk can mend the rare collision instead, under any version |
| Let nodes date the Python feed's corrections | It conflates for each node apart, so their dates would differ, and they would dispute all day |

These were reasoned about, and not built. So was dating a tie by its message's watermark, which would order all copies exactly. The 1,000 ns that a date has to spare cover only a few seconds, and the clients' own dates would always lose.
Prices that meet only at the leader are [ordered by their copies' positions](price-positions.md).

## What a watermark covers

**The leader journals a feed's watermark only as far as it covers every instrument that the journal takes for named.** `Coverage` has the rule. If the best copy lacks some, the feed goes by the
watermark that came with the relayed ticks of a copy that has them. If no such copy is within 100 ms, they are dropped, in the same epoch as the watermark or before it. It needs no new message.

| Option | Verdict |
|---|---|
| Put watermarks in `Omitted` | They would say what the site has, and not what the leader has had from it |
| Keep the leader's watermark, and drop a symbol whose supplier is 100 ms behind | Its age would be understated by up to that much |
| A watermark for each set of instruments | It spares the feed's other holders, but ages are kept by feed all the way to the workers |

## What failed

`AnyCopyTest` ran the first version against copies that lag, die, replay and omit, and 5 of its 40 seeds failed. A site named a dropped instrument while its price was still in dispute, or from a replayed
image under its old, later watermark. Four of 400 failed next. A mention waited in the backlog after it had ceased to be true. A mention shared an epoch with the watermark of a copy that lacked the instrument.
And a copy far behind passed through the standing price, and so seemed to correct it. A thousand seeds showed two more: a late copy's first tick of a time took the fast path, past the rule, and a mention
from a copy up to 100 ms behind came under the watermark that the journal had already. So a copy names an instrument only once it has reached the feed's watermark, which waits for it.

I first had the leader ask for a peer's ticks before it took that peer's mentions. That cost a round trip, so the peer now sends them with its mentions.

## Cost

- Each tick, and each mark of an epoch, costs one more comparison, in a cache line that has been fetched already. That was not timed.
- While only another site has one of a feed's instruments, that site relays all of the feed's ticks, and all its holders have that site's age. That is the same as when the leader's copy is dead.
  If that site stops, their ages grow by up to 100 ms before the instrument is dropped.
- An image that leaves out more than 16,384 instruments holds its feed's watermark until all are dropped.
- A true correction that only an image brings, after a gap or a publisher's restart, leaves its holders stale until the next tick. It did so already after a node's restart.
