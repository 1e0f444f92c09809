# A true change back to an earlier margin was refused

- **Found by:** a tester of the day's fixes (a model).
- **How it showed:** Daily files with a `kind` and no `price` took a margin from 12,000 to 11,000 and back. The third was refused, and the holder kept the lower requirement. So did an account's row with `cash` 0.
- **Cause:** The [fix for old files](old-terms-come-back.md) took any row with a `kind` or `cash` for a whole one, and gave it the standing opening price.
- **Fix:** A row is whole only if it states a `kind` and a `price`, or an opening cash other than 0.
- **Tests:** `OldTermsTest`: `aChangeOrALaterFileGoesBackWithNoFlag` and `anAccountsRowWithCashOfZeroGoesBackWithNoFlag`.
- **Cost:** An old file of such rows brings back its terms, as any old row that only changes terms does.
