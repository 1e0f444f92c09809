# Names with unseen or borrowed letters made second sources and accounts

- **Found by** a tester of stress and bad input (a model), and the project's own notes for borrowed letters.
- **Showed as:** a fill that was resent under a source with U+FE0F in it was booked again.
- **Cause:** only format characters and spaces were refused.
- **Fix:** all of Unicode's default-ignorable code points are refused, except where a script is spelt with them. So is a Greek or Cyrillic twin of a Latin letter in a word with Latin letters. Clients apply the rule, so journals replay as they were.
- **Test:** `ValidatorTest`.
- **Cost:** an account that already has such a name can't be named until its holdings are moved, which must be done before the upgrade.
