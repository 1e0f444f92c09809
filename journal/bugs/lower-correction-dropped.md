# A feed's lower correction was dropped

- **Found by** the project's own records, and shown by a tester of prices and the margin engine (a model).
- **How it showed.** A correction from 100 to 70 was accepted, and a shortfall of 7,500 was missed.
- **Cause.** The higher price wins a tie of times, so that the order of arrival never matters.
- **Fix.** Where a feed's order is still known, in the publisher or as a node takes a raw message, a lower price for the same time is dated a nanosecond later. An image is compared with the journal, in case the site saw only the correction. Sites number messages differently, so the numbers could not decide. A correction of a price that a later one has replaced changes no mark, and stays a duplicate.
- **Test.** `OmissionsTest.theLastOfAFeedsPricesForOneTimeStands` and `TickTableTest`.
- **Cost.** A node keeps 16 bytes for each instrument and feed, and looks each raw tick up there.
