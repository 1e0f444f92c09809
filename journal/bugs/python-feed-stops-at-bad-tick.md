# One bad tick stopped a Python feed

- **Found by:** A tester of the clients, and one who checked a record of requests (models).
- **How it showed:** After a price of 999999999, or a name with a non-breaking hyphen, no price of the feed reached any site.
- **Cause:** The feed knew one refusal, by its wording, and sent any other tick again in every image.
- **Fix:** A node names the row of an impossible price too, and the feed leaves out whichever row is named. It tries such an instrument again when its price changes, one in each message.
- **Test:** `test_a_feed_makes_answers_fresh_and_leaves_out_an_impossible_price`.
- **Cost:** One more request for each refused row.
