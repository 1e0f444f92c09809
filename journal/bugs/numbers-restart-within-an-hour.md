# Numbers that started again within the hour passed for repeats

- **Found by** a reader of the project's own records (a model).
- **Showed as:** the same number and figures, dated ten minutes later, were a silent `duplicate`.
- **Cause:** stated times counted as the same within an hour.
- **Fix:** they do so within five minutes, which still covers a resend after a site's outage of 90 s.
- **Test:** `RestartedNumbersTest.theSameFiguresTenMinutesLaterAreAConflict`.
- **Cost:** a program that dates a copy anew, over five minutes later, gets a conflict, and its account is flagged.

## What is left can't be known

Take the same number and figures, dated a minute later, or with no time at all. In one world a program's call failed, and it sent the fill
again, dated as it was sent. Release 0.4.0 told it that the time is no part of the content, and every failover brings such resends. In the
other the source began again at that number, and the same account traded the same quantity at the same price. The bytes and their order are
the same, and the right holdings differ. A flag for the second would fall on each resend of the first.
`theSameFiguresAMinuteLaterAreAConflict` is expected to fail.
