# An index's options under two roots were both taken for the afternoon's

- **Found by:** a reader of the project's own records (a model).
- **How it showed:** With no `settles`, a long DJX option covered a short DJXW option of its day, although it ends in the morning.
- **Cause:** Only three roots are known to settle in the morning, and the check on new options began only once one had said so.
- **Fix:** Two roots on one index and day are refused unless one settles in the morning, or both state their time.
- **Test:** `UnclearTermsTest.twoRootsOfOneDayOnAnIndexSayWhenTheySettle`.
- **Cost:** Such files need the column.
- **Names with no roots:** The rule now covers two calls or two puts of a third Friday whose names begin with different words, or whose strikes are the same. It also covers a morning's option that comes after one which said nothing.
  `soDoOptionsWhoseNamesHaveNoRoots` and `namesShowWhetherAnIndexsOptionsAreOfOneSeries` show that.
- **Left:** Two series pass as one if their names begin alike or [are numbers](chain-named-by-numbers-refused.md), they share no strike, and neither states `settles`. `soDoSerialNumbersAfterOneWord` is expected to fail.

## Why that has no fix

Take two calls on one index and third Friday, `OPT1` at 410 and `OPT2` at 400, and an account that is long one and short the other. In one world they are a vertical spread of one series, which is an ordinary
position. In the other the long one settles in the morning. The terms, positions and fills are the same bytes. The quotes differ by some hours of time value, just as they do if the two strikes have slightly different volatilities.
The first certain sign is the morning's settlement, and once that is loaded the short call is margined alone. So whatever is done before then is done in both worlds:

| Rule | What it does to one series |
|---|---|
| Require `settles` | Refuses every such file and program that 0.4.0 took, the Java client's own example among them. Doing so for numbers alone was found as a bug |
| Flag until the index is confirmed | Flags every holder of such a chain. One confirmation says nothing of a series that is listed later, so it is due again with each new strike |
| Flag only where a long covers a short | Flags every vertical spread of a monthly expiry |
| Let no long cover a short of its day | Charges a vertical spread as a naked short, which puts a solvent client in shortfall |

A file with both whole chains has a strike twice, and is refused. What passes is a file of only the options that are held, whose names hide their series.
- **Since version 6:** What was left is fixed, as [the input states the fact](../stated-at.md).
