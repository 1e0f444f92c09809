# A night session's trade was dated a day late

- **Found by** a tester who worked from other projects' bug reports (a model).
- **How it showed.** A trade at 21:05 with the next trade date fell after the statement that had it, and was booked twice.
- **Cause.** The trade date and the time of day were joined as if the date were the calendar's.
- **Fix.** An evening's time beside a date is refused until `--session-start` says when the session begins. Stocks have night sessions too, from 20:00 in New York. A table of exchanges' hours was not built, as a row does not name its exchange.
- **Test.** `UnclearFilesTest.anEveningsTradeMayBeFromTheDayBeforeItsTradeDate`
- **Cost.** A file of evening trades with calendar dates needs `--session-start 00:00`. A Friday night in Osaka is put on Sunday night, which is on the right side of both statements.
