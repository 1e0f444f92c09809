# A price is fresh only while a site can vouch for it

## A copy that loses ticks

### The problem

On the benchmark's patchy day the metro sites' feeds drop an eighth of their instruments for ten seconds, with no gap in their numbering.
The far site relays the missing ticks, so answers are right while it keeps up. But the metro sites went on journaling their own watermarks.
With the far node paused for 0.2 to 0.8 s at a time, `bench --scale 0.3 --day patchy` counted 246 answers that were called fresh and lacked a tick of over 300 ms.

A site can't notice its first lost tick, since no tick looks the same. After a few epochs it can: the journal is full of ticks that its own copy never had.

### Options

None was timed. They differ in what they get wrong.

| Option | Verdict |
|---|---|
| Age every answer by the slowest live site's watermark | It adds the far link to every age, and a paused site looks like a dark one after 150 ms, so the fault returns |
| Stop naming each lost instrument, and let the rule for omitted symbols drop it | Only the holders turn stale. But the drop waits 150 ms for the silent peer, and with the relay's delay that passes 250 ms. It also needs a look-up for every mark |
| Distrust any copy that lacks over 5% of the journal's ticks | Three vendors that conflate differently would each be distrusted, and every answer would be stale for good |
| **Distrust such a copy only if a peer reports that its own is whole** | Chosen |

The desk samples up to 256 marks of each epoch, and judges each once its own watermark is 30 ms past it and its epoch. The cost does not grow with the book, and no
message is sent on an ordinary day. A distrusted copy is treated as a dead one, so the existing relay of watermarks does the rest.

My first plan trusted a copy again after a clean window of samples. That is wrong: when the whole copy goes silent, the journal holds only this site's
own ticks, and every window is clean. So the copy must also show later ticks for most of the last 64 instruments that it lost.

The change exposed an older fault. A site that relays a whole feed conflates its stale ticks to the first and the last of each instrument, and a late tick's flag
ended once the backlog no longer had it. A read that had waited for one of the dropped ticks was then called fresh without it: 16 of 119 simulator seeds showed that,
against none before. A flag now ends only when the journal has its tick or a later one, and none of those seeds fails.

### What is left

- Losses that begin while the only whole copy is silent can't be seen until it returns.
- Losses under about 5% of a feed's marks are not judged, as the benchmark's ordinary day loses or delays up to 1.1%.
- If two copies lose the same random ticks, and the whole one stays dark, they are trusted again after 3 s.

## An image that contradicts the journal

### The problem

A feed can correct a tick with another price for the same time. A site that restarts gets only an image, and can't tell whether its price is the correction
or the misprint. Release 0.5.0 applied the image's price if no peer objected, and recorded its doubt by dating the price 611 ns late. That had three faults.
A second copy that had lost the correction vouched for the misprint. A restart lost the doubt if the date had been moved by more than 8 ns. And one true tick
in 110 from a nanosecond clock looked like a doubt.

### Options

| Option | Verdict |
|---|---|
| Every contradicting image makes the holders stale, with no question to the peers | It deletes the most. But a peer that saw the correction knows the answer, and a feed with whole seconds would flag quiet instruments after each restart |
| The site repeats its objection for as long as it lasts | The doubt ends when that site goes dark and another restarts |
| Apply the image's price, and journal the doubt with it | The two must travel together through relays and terms. A live copy that then sees the correction can't end the doubt, as its tick is no longer news |
| **Keep the journal's price, and journal the doubt** | Chosen |

An epoch has a new, usually empty part for doubted marks. The ledger keeps the mark in the doubt's reason, so snapshots needed no new section. While writing the
tests I found that a higher price in an image won the tie with the journal's and was never disputed. It now follows the same rule.

## A second reading

A second reader, a model, checked the code and the changed tests.

- During a rolling upgrade the desk sent its reports on copies, and its doubts, to peers that might run 0.5.0. Those dropped them, and counted each as an unreadable message, which the manual calls a bug.
  Both now wait for version 6. So until all three nodes are upgraded a lossy copy is trusted as before, and a disputed mark's holders stay fresh if another live copy has the journal's price. The doubt is journaled when the upgrade ends.
- The changed tests in `CorrectionsTest` and `SilentInstrumentsTest` pin the new rule as strictly as they pinned the old one.
- `FaultyFeedsTest` now allows the leader an age of 60 ms, where it allowed 35. That is a looser limit, and it stands: the leader's ages now count from another site's watermark, and a new test asserts that they are never understated.
- `VersionedInputs.asIn` had no test. `VersionedInputsTest` covers it, and found nothing wrong.
