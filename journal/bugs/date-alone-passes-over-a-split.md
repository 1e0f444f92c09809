# A cut-off with only its date passed over that evening's split

- **Found by:** a tester of options and corporate actions (a model).
- **How it showed:** 1,000 shares for 1,250.
- **Cause:** A date is the end of its day, and the file was cut at the close.
- **Fix:** An action after 16:00 on such a day flags its holders `unclear_order`.
- **Test:** `MayBeStatedTest.aDateAloneMayLackAnActionOfItsEvening`.
