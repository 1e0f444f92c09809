# Sound spreads were flagged under `spreads = "both"`

- **Found by:** A tester of the FIX connector (a model). Earlier fixes brought all three.
- **How it showed:** An account with exact figures was flagged if a summary's NetMoney included charges that only its legs stated, if a leg was corrected up to its summary's quantity, or if a charged summary was corrected together with its legs. The first flagged every spread of such a venue.
- **Cause:** NetMoney was compared only with its own message. A leg counted with its first quantity. Any resized fill put every summary's charges in doubt.
- **Fix:**
  - The gateway gives the shard the total of charges that NetMoney implies. If the summary's own charges don't make it, `SummaryNets` compares the totals of all the order's summaries with what is booked for the order, and flags a difference after the 4 s that legs have to come.
  - `MissingLegs` counts what a correction adds to a fill towards that fill's own order, unless one of the order's summaries is resized too.
  - `ResizedLegs` pairs a resized leg with a correction of its summary that gives that quantity and states every booked sort of charge again.
- **Test:** `SoundReportsTest`, and `SpreadsInBothFormsTest`, most of whose cases must stay flagged.
- **Cost:** Two notes for each summary. A charged fill takes the general path if its order has a summary whose NetMoney needs its legs. A wrong NetMoney on such a summary is now flagged after 4 s and not at once, and the venue gets no BusinessMessageReject for it.
- **Wrong guess:** Counting every corrected quantity would let one spread's larger legs hide another's missing part.
- **Still open:** These false flags remain. `SoundReportsTest` has the expected failures.
  - The legs that state the charges have other OrderIDs than their summary, or are charged more than the spread brings in.
  - A corrected leg has neither 442=2 nor charges. Keeping every fill's order would cost each fill a write.
