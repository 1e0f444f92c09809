# One wrong clock dated the journal after a cold start

- **Found by** a tester of the core and the record (a model).
- **How it showed.** In about one cold start in three, answers had tomorrow's time, and that position kept it.
- **Cause.** The node won the election before it had the third's clock, and dated its first entries by its own.
- **Fix.** A new leader cuts no epoch, and so journals nothing dated, until the clocks' vote is settled, or 2 s have passed since it met a peer.
- **Test.** `StepAsideTest.oneWrongClockDatesNothingAfterAColdStart`.
- **Cost.** While a site is dark and the two other clocks differ, a leader that has just met its peer waits 2 s.
