# A trade's second name was not known under its other trade date

- **Found by:** a tester of the connectors (a model).
- **How it showed:** An evening's spread came in both forms, and the second came again under the next trade date: the account held 20 for 10, with no flag. So did a wrapped CME fill that the day's file had under the calendar's date.
- **Cause:** The search under other dates took only a trade's first name. The form that is not booked, and a wrapped trade's ExecID, are aliases.
- **Fix:** It follows aliases. In the other order, an alias is a `conflict` if another trade of the same time has that name under another date: both are then booked, and the account is flagged.
  A summary's ExecID gets no name under the second date, as a bust by that name would find one leg alone.
- **Test:** `TradesSentAgainTest`, whose cases with another date failed without the fix.
- **Left:** An alias has its trade's time. So a second form whose own time is over a second from the first's is still not known under another date, and `aSummaryWithAnotherTimeThanItsLegsIsTheSameUnderItsOtherDate` is expected to fail.
- **Cost:** An evening's alias is looked up under each neighbouring date that the shard has.
