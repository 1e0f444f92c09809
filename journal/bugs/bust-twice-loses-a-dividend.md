# A bust that counted twice took a dividend with it

- **Found by:** the wide weeks of `AnyOrderTest`, which a model wrote (seed -408106).
- **How it showed:** A statement's break took out a trade, and a dividend went ex. Then the trade's bust came, and was booked and flagged. The next statement put the shares back and ended the flag, and the dividend of 24 stayed missing.
- **Cause:** A statement's change to a holding was taken to be from after the statement before. A bust that came since had changed it from its trade's time on.
- **Fix:** Such a change doubts the dividends since the earliest trade in that holding that has been amended since the statement before.
- **Test:** `RareWeeksTest` has the seed.
