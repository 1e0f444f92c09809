# A dismissal opened a dropped trade date again

- **Found by** a tester of the core (a model).
- **Showed as:** after an execution of a dropped date was dismissed from suspense, resent executions of that date were booked again: 407 shares for 307.
- **Cause:** `KeptReports.put` opened a log for any date, and "too old" meant "there are exactly seven dates, all later". With eight, nothing was too old.
- **Fix:** from version 5 the shard stores a floor. `put` keeps nothing below it, and all below it is refused. The activation closes any date that an earlier version had opened again.
- **Test:** `KeptDatesTest`.
- **Tried and dropped:** a count of seven or more, with no stored floor. Once dates that are ahead do not count, a clock that steps back would open a dropped date.
- **Cost:** a snapshot section of a few bytes.
