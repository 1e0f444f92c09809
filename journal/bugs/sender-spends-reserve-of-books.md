# One sender spent the reserve of book names

- **Found by:** a reviewer of the documents and the code (a model).
- **How it showed:** A sender that changed its source with each book used up the reserve that is kept for the others.
- **Cause:** The reserve was shared out by source, and a token's prefix allows any number of those.
- **Fix:** All the sources under one prefix get a quarter of the reserve between them. A node does not know a gateway's caller, so the prefix is found from the issued tokens.
- **Test:** `ShardRoomTest.aSenderWithManySourcesLeavesRoomForAnothersBooks`.
- **Cost:** A scan of the tokens for each new book, once a shard has four million.
