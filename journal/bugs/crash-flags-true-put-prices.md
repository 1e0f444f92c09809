# The benchmark took right flags for wrong answers in a slowly ticking crash

- **Found by:** A tester at the peak (a model).
- **How it showed:** `bench --day crash --ticks 250k` counted answers with `suspect_mark` on true prices of puts as wrong.
- **Cause:** The generator prices a put from its stock's true path, and at that rate ticks the stock only every half second. A trace of its ticks found 880 options that moved by over 5% of a stock more than the stock's last tick had. One went from 0.94 to 3.07 while its stock still stood at 38.65. None did so against the true path, and none at 2 million ticks a second.
- **Fix:** The engine is right: a misprint is the same input, the account's marks contradict each other, and the flag ends with the stock's next tick (`OptionJumpsTest`). The benchmark now expects that flag on options, only on a crash day whose ticks are too slow.
- **Test:** `SilentOptionsTest`.
- **Cost:** At such rates the benchmark can't catch a false `suspect_mark` on an option, unless it lasts to the close.

## The same for a quote that trails

The fix allowed only for an option that leads its underlying. At such rates an index put's quote also trails its index by over half a second, and the benchmark counted `contradicted_rates` as wrong.
It now expects that, `lagging_option` and `unquoted_option` under the same condition, and none of them at the close on an option that ticks. The test is `SilentOptionsTest.soAreTheDoubtsOnAQuoteThatTrailsItsIndex`.
`bench --seconds 8 --warm-up 0 --day crash --vectors none --scale 0.005 --ticks 300` counted 7,140 wrong answers before, and none after. Those that it printed had the other two reasons, and not `contradicted_rates`.
