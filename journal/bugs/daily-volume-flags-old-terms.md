# A close that came round again was flagged beside a volume that it never stood with

- **Found by:** a tester of the loaders (a model).
- **How it showed:** Each day's file had the close, and the rounded volume as `liquid_quantity`. The fifth was like no earlier one, and flagged the holders `old_terms`.
- **Cause:** A term was taken to have stood from when it was first set until it was last replaced, although it had been away in between. A price was known only by its last replacement, so an old file could also be missed.
- **Fix:** When a price is replaced, each term that has ever changed is noted with it. A term's first value needs no note: it stood with every price that was first replaced before it was.
- **Test:** `OldTermsTest.aTermThatComesAndGoesIsOldOnlyBesideACloseThatItStoodWith`.
- **Dropped:** Excusing every `liquid_quantity` beside a new price. An old file would then undo a desk's cut of it with no flag.
- **Cost:** A day's row takes one more key for each term that has changed before, which [crowded out others](daily-file-crowds-out-old-terms.md) at first. A day whose close and volume are both an earlier day's is that day's row, byte for byte, and is still flagged.
