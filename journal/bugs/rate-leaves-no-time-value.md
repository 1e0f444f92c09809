# A wrong interest rate left a put no volatility

- **Found by:** A reviewer of the recorded limits (a model).
- **How it showed:** A hedged fund that needs 134,059 was charged almost nothing.
- **Cause:** Any stated rate that gave the mark was trusted.
- **Fix:** A mark that lacks an evident time value flags. One with a little time value still passes. See [the design](../formulas.md).
- **Test:** `ModelFitsTheMarkTest.soDoesARateThatIsWronglyStatedAsZero`, which was expected to fail until now.
- **Cost:** Two more valuations at each check of an option with no time value.
