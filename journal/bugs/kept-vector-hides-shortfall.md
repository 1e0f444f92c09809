# A kept vector hid a shortfall

- **Found by** the project's own records, and shown by a tester of prices and the margin engine (a model).
- **How it showed.** A put seller needed 168,435 for 171,332, and was not shown as short.
- **Cause.** An option was priced again only when a mark left its band.
- **Fix.** It is priced at each epoch's marks. See [options-at-the-marks.md](../options-at-the-marks.md). The benchmark's last check no longer forces a repricing first, which had hidden this.
- **Test.** `OptionsAtTheMarksTest.theSameMarksGiveTheSameChargeWhateverCameBefore`, and `MovingMarketTest`, which now allows no error.
- **Cost.** More CPU for each epoch.
