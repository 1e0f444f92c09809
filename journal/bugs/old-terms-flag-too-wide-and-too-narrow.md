# The flag for old terms missed an old file, and fell on an ordinary one

- **Found by:** a tester of the day's fixes (a model).
- **How it showed:** Monday's file brought back a rate with no flag, if any other term had been changed since. And a close that came round again flagged every holder, if the file's `yield` followed the close.
- **Cause:** A past row was known by its price and all its terms together, also those that no file states. Only `volatility` was excused.
- **Fix:** Each term is judged alone, by whether it stood while that price did. Market data is excused beside a new price, and so is a margin or a liquid quantity that moves about as far as the price.
- **Tests:** `OldTermsTest`: `soItIsWhateverElseHasChangedSince`, `aTermThatFollowsTheCloseComesRoundWithIt` and `aCloseAndARateThatNeverStoodTogetherMayBothComeBack`.
- **Cost:** An old file brings back those excused terms with no flag. It is, byte for byte, the file of a day whose close is the same.
