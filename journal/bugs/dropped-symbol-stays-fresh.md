# A symbol that the vendor had dropped stayed fresh for good

- **Found by:** a reader of the project's own records (a model).
- **How it showed:** A publisher's images went on naming a stock with its tick of a month before, and its holder was fresh.
- **Cause:** An image is the feed's word that a price is its latest. A publisher hears of ticks, and not of their end.
- **Fix:** A price that has had no tick for over 14 days, which is longer than any exchange's holidays, is `quiet_price`.
- **Wrong guess:** That first made the holders `stale`, against the promise that a quiet instrument on a live feed is fresh. The feed does vouch for the age. What is in doubt is the value, so they are now `incomplete`.
- **Test:** `QuietPricesTest`.
- **Cost:** A stock that is halted, or a far future that has no price, for as long needs an override. One more pass over the instruments when the date changes.
- **Left:** The first 14 days, and bonds and options with an expiry. Those are quiet for weeks on an ordinary day, and then send just what a dropped symbol does. `QuietPricesTest.soIsOneOfABond` is expected to fail.
