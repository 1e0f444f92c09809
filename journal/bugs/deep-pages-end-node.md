# Short pages far down a list ended the node

- **Found by:** A tester of the HTTP API under load (a model).
- **How it showed:** 64 pages of 100 from offset 100,000 ran the heap out.
- **Cause:** A page took its turn by its limit, though it costs its offset too.
- **Fix:** It takes its turn by their sum.
- **Test:** `LongRepliesTest.aShortPageFarDownTakesItsTurnAsALongOneDoes`.
- **What failed:** The tester later withdrew the script: the offset was not needed for the crash, whose cause is in [many-lists-end-node](many-lists-end-node.md). This fix was never run against it.
- **Cost:** Such pages go four at a time.
