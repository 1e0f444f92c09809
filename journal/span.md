# Margin by the clearing house's SPAN file

## The problem

A broker may not charge less than the clearing house. Converted by hand to our own scan, a real file's short options came out from 6% under to 26% over its arrays.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which contract is an instrument? | It states `EXCHANGE:PRODUCT:PERIOD`, and its kind and strike do the rest | Matching by expiry date. Periods such as `201605S0` are not dates, and a wrong match would be silent |
| How does a file of millions of contracts take effect at once? | It travels in parts of about 1,000 contracts, which shards keep until the last arrives | One input, since a batch has 4 MiB. Sending only the defined instruments' arrays, since a strike that is first traded during the day would then have none |
| Where do the arrays live? | Each instrument's terms point at its contract | A table beside the market. Every kind of market (what-if, stress, `why`, `recompute`) would have had to pass it on |
| How does the engine charge them? | Once after each fill, in exact decimals, with the reference's own code | Rows of the sheet. A SPAN charge depends on no mark, so sweeping it in every round is waste, and credits join a whole account |

The engine and the reference share the arithmetic, so the property test checks only that the engine keeps the right positions and posts the right sums. The arithmetic is checked by worked examples.

## Checks

Takasbank's file of 17 May 2016 is not in the repository. It was loaded into three real nodes.

| Check | Result |
|---|---|
| Each of 146 futures and 2,628 options, long and short, against a separate reading in Python | All 5,548 equal to the cent, and `recompute` gave the same |
| One XU030 future; a calendar spread; the short October 110 call | 955.00; 955.00; 558.40 |
| Its exchange and commodities repeated to 137 MB and 280,174 contracts, with 160 MB of heap for the loader and 700 MB for each node | 7.5 s |
| The same with the launcher's young generation of 256 MB left in place, which leaves such a heap no old generation | Out of memory |
| 19 variants of the example file, with other encodings, line ends and names | Each read alike, and the empty one was refused |

## Cost

One thread, 5,000 accounts and 150,000 positions in that file, on a busy machine:

| Work | Time |
|---|---|
| A fill and its answer, with 20 positions in a few commodities | 16 to 27 us |
| The same, with 40 positions drawn from the whole file | 56 to 71 us. It was 95 to 125 before spreads that can't form were skipped early, and charges were summed before they were posted |
| A new file | 1.3 to 2.1 s, or about 10 us a position |
| A round | Nothing beyond the positions' value |

An ordinary fill takes under 1 us, so a worker can take only some tens of thousands of such fills a second. Sums in longs would be the next step.

## What went wrong on the way

- Matching a contract's currency by its name made a restored replica differ from a running one after an alias or a change of symbol. Contracts are now matched again when a currency's code changes its meaning.
- After a 2-for-1 split, a call at 90 became a call at 45, and found the array of the old call at 45. It is flagged until a later file comes.
- A flag that depends on a combination of positions could come and go while the reference valued the account, and the next sweep missed its end.

## What remains

- **Credits and delivery charges have only worked examples of our own.** No clearing house's expected totals were found. The element names were checked against CME's schema, which does not
  explain the methods, so the formulas for price risk and delta scaling are from memory of the published method.
- **Rate classes.** Only class 1's arrays are read, and [other classes are derived from them](formulas.md#span).
- **Not implemented, and flagged:** scanning by tier, scanning-based and super spreads, credits between parts of two commodities, capped option value and risk exponents. CME's files are likely to need them.
- A file with several clearing houses, or with other than 16 scenarios, is refused. A clearing house's file can be replaced, but not removed.
