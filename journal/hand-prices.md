# How an answer tells of a price that was set by hand

An answer must reflect prices at most 250 ms old, or say that it does not. A price by hand is older than that before anybody can read it.

| Option | Verdict |
|---|---|
| Stale from 250 ms on | The promise's very words. But every holder is then stale all day, and with one holder every firm-wide list, so the flag no longer tells of a dead feed. Every task page would show it |
| Stale after some minutes | The same on any day that begins with last night's closes |
| Stale after one weekday | Flags every holiday, as the cluster has no calendar |
| Its true age in `price_age_ms`, with no flag | Clients take an age over 250 for stale, and are promised that they may |
| A date in every answer, as one more column | Each fill's answer would carry it, and the books would keep an oldest date for each account |
| **A reason that sets no flag, with the instrument and the date; stale after two weekdays** | Chosen. It travels as other reasons do, and costs nothing where no price is set by hand |

The note begins five minutes after the price's date. With no delay, a program that defines a stock, books a fill and expects no reasons would find one, as a tester's script for the order of a list does.
The commands' tables leave notes out, since they would bury the flags. `get` gives the oldest date from the start, and `export` has them all.

This ends the silence, but for those five minutes. It does not make the answer `stale`, so the promise's words are still not met, and `ManualPricesTest.aPriceIsStaleAfterASecond` is expected to fail.
No rule can do both: a bond that is valued each night and a stock whose operator has forgotten it send the same inputs, and the first is an ordinary day.
