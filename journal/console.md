# Keeping the console live without slowing the node

## Problem

A desk keeps the console open all day, and on the worst day 40,000 accounts are in shortfall. That is when the node has
least to spare. The stream says who is in shortfall, but gives an account's figures only at the epoch where it crossed.

## Options

The cost of each kind of call, by `curl`, on a three-node loopback cluster with 40,001 accounts of one position each, all in
shortfall. The machine was shared, with a load average near 115. Only the last option was built.

| To refresh the screen | A call took | Bytes | Sweeps of every account |
|---|---|---|---|
| The whole list, every second | 131–223 ms (7 calls) | 8.8 MB | One a second, for each screen |
| The worst 500, every second | 32–117 ms (7 calls) | 111 KB | The same |
| The stream, plus a plain read of each row in view | 2–5 ms (6 calls) | 244 | One at the start, then one in 30 s |

A seventh plain read hung for 60 s. At the time, a race in accepting connections could drop their first bytes.

With that list the page made about 35 calls a second, kept the browser's main thread 11–12% busy, held 12–22 MiB, and had no
task longer than 50 ms (three samples of 5 s, headless Chromium at 1440 by 800, load average near 45).

The price was order. With 210 accounts short, one out of view that became the worst rose only at the next ranking, 31 s
later, under a top bar that said Live.

## Keeping the order

The stream now sends an `update` when a shortfall moves by a tenth. That alone is not enough, since the 20th account can
become the worst by less than a tenth, so the ranking stays. Its fixed 30 s was fitted to the largest book and wasted on a
small one. The page now rests fifty times as long as the last ranking took, from 1 to 30 s.

Six nodes on loopback, headless Chromium, a load average of 90 to 137 on 32 cores:

| | |
|---|---|
| With 213 short, from posting a withdrawal until an account out of view was in the first row | 200, 191, 209 ms |
| With 40,213 short, rankings in 30 s | 9, of 24 to 44 ms each |
| The same, reads of the accounts near a shortfall | 8, of 53 to 103 ms each |
| The same, a search of all names | 98, 23, 11 ms |
| The 40,000 holders' stock falling 22% in 20 s | The top bar said Live in all 253 looks, over two runs |

We expected the last row's updates to drown the heartbeats, and they did not. Real machines at peak were not tried.

A call that timed out once earned the long rest too, so a breakdown still showed an old error 15 s after its shard had come
back. A failure now earns the shortest.

## Saying what is wrong

A heartbeat is stale if any account is, so one instrument that had never been priced turned the whole page amber and offered
other nodes, where it was no better. The page now goes by the heartbeat's reasons, and by which nodes answer.

- Reasons that concern only an instrument's holders leave the page live, with a badge.
- That is safe only if they can't crowd out a worse one. A summary kept the first ten by cause, so ten unpriced instruments
  would have hidden a silent shard. Every cause now gets a place before any gets a second.
- A cut-off site and a lost shard give the same reasons. They differ in whether any other site answers at all.
- Offering only the nodes that answer fails at a cut-off site, which hears none of the good ones. The page offers those that
  were serving when it last heard of any. It can't try them itself, as its policy allows calls only to its own node.

## What follows from mixing old and new figures

- **No total.** A sum over figures of many ages is true of no moment, so the page shows a count, which the stream keeps exact.
- **A ranking is also a ceiling.** The first version only copied in the worst 500. After a rally, the old, larger figure of
  every other account would then have outranked them. An account that is missing from a ranking, and whose figure is older,
  now sorts below the ranking's last row.
- **Rows hold still below row 50.** There neighbours differ by cents, so each fresh figure would send its row out of view and
  bring in an old one, without end.

## Stale, on a screen

An answer is fresh for 250 ms, and nobody can read a figure that changes four times a second. So the 250 ms is judged once,
when the answer arrives, with the call's time added. After that a figure turns stale if it misses two rereads, or at once if
the stream is lost. Every mark is worked out at drawing time from ages, so nothing has to arrive for one to appear.

After a sleep, heartbeats that waited in a buffer would pass for new ones. The page drops the connection when either of its
clocks jumps, and resumes from the last event.

## What looking at it changed

| Seen in a screenshot | Change |
|---|---|
| A row said 20 million short while its open panel, read a moment apart, said 18 million in excess | Both show one answer, the newest |
| A what-if's last digits were cut off; a badge covered a large figure | Columns grow to fit figures, and names give way |
| One slow breakdown hatched half the screen while the account's answer was fresh | It says its age, and is hatched only if the account is stale |
| A cut-off site said "No input is waiting", unmarked | Suspense is as stale as the page |
| A node's explanation, in a narrow column, pushed the other nodes out of view | That panel takes the spare width |
| Rows stood out of order, some at 0.00, as figures changed between two sorts half a second apart | Every drawing sorts |
| At 1,180 pixels, tables beside the forms lost digits: 253,000 read as 253 | Each gets the panel's whole width, behind a tab |
| Billions left room for 11 letters of a name | Rows share one grid, a name takes two lines, and a narrow list drops the requirement |
| Names found by a search pushed the list down as it was being clicked | They appear below it |
| A stress that took over 250 ms put a STALE badge on each of 200 rows | The heading says so once. A row is marked only for a cause of its own |
| One read that met a pause earned 30 s of rest, and the doubts stayed that old under Live | The rest goes by the quicker of the last two reads, and the panel says its age. Reading on every flag would sweep the book most in a crash |
| A misprint took 124 of 265 accounts out of the Near tab, with no mark | It counts the flagged accounts that it leaves out |
| Two blank rows at row 20,000, as rows were 24.05 pixels high | Rows are whole pixels |

## Smaller choices

- **Selenium, not Playwright**, for the test. Playwright for Java brings its own Node.js for several platforms, and Maven
  fetches test dependencies even for the first build that `bin/shortfall` does.
- **Another node gets the token by a window message.** A link with `#token=` would be simpler, but stays in the browser's
  history.

## Not covered

The page does not compare a heartbeat's time with its own clock, which may be wrong. A link that is slow but never silent
for half a second could delay the list's membership unnoticed, until the node cuts the subscriber off. Figures are not
affected, as each read is timed.
