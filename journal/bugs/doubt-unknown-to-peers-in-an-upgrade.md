# During an upgrade from 0.5.0, only one node knew that a price was in doubt

- **Found by:** A second reader of the check on copies (a model).
- **How it showed:** An image contradicted the journal's price, and the holders were fresh at the other two sites.
- **Cause:** Release 0.5.0 can read neither the message nor the epoch that carries a doubt. Versions 6 and 7 share both, so that upgrade has no such gap.
- **Fix:** Until version 6, sites pass doubts on as a question about the feed `manual`, which 0.5.0 answers harmlessly. An upgraded leader also holds the feed's watermark back, which makes nodes of 0.5.0 stale. Under a leader of 0.5.0, its own nodes behave as that release always did.
- **Test:** `CorrectionsTest.meanwhileItIsStaleAtTheOtherSitesToo`.
- **Cost:** The whole feed is stale until the instrument ticks or the upgrade ends.
