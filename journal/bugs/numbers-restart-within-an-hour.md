# Numbers that started again within the hour passed for repeats

- **Found by** a reader of the project's own records (a model).
- **Showed as:** the same number and figures, dated ten minutes later, were a silent `duplicate`.
- **Cause:** stated times counted as the same within an hour.
- **Fix:** they do so within five minutes, which still covers a resend after a site's outage of 90 s.
- **Test:** `RestartedNumbersTest.theSameFiguresTenMinutesLaterAreADoubtedDuplicate`.
- **Cost:** a program that dates a copy anew, over five minutes later, has its account flagged.

## What is left can't be known

Take the same number and figures, dated a minute later, or with no time at all. In one world a program's call failed, and it sent the fill
again, dated as it was sent. Release 0.4.0 told it that the time is no part of the content, and every failover brings such resends. In the
other the source began again at that number, and the same account traded the same quantity at the same price. The bytes and their order are
the same, and the right holdings differ. A flag for the second would fall on each resend of the first.
`theSameFiguresAMinuteLaterAreADoubtedDuplicate` is expected to fail.

## A copy that is dated anew is a `duplicate` again

- **Found by** a checker of the changed tests (a model): the `conflict` broke the promise that a fill sent again "at any later time" is a `duplicate`.
- **Fix:** the same figures at another time are a `duplicate` with a reason, like a repeat that can't be compared, and flag the account with `unchecked_repeat`. The doubt names the
  time, so dismissing one day's does not silence the next day's, as it did.
- **Test:** `RestartedNumbersTest`, and `ComparisonTest.aCopyThatIsDatedAnewIsADuplicateWithAReason`.

The flag can't go too. Take number 1, for 100 shares, at 10:00, and then the same bytes dated 10:10. In one world a program sent it again after an outage, dated as it was sent, and the
account holds 100. In the other its numbers began again, and the account holds 200. With no flag the second has a wrong figure and no sign of it. The outcome and the count are what the promise
names, and both are now as in 0.4.0. A program avoids the flag by sending a fill's own time, or none.
