# A supplied vector hid a doubt about the model that priced a surcharge

- **Found by:** A tester of the margin engine (a model).
- **How it showed:** A hedged fund was flagged `contradicted_rates` until its puts got a vector. Its schedule widened the moves, so the same model priced them. It needed 117,060 for 172,291, with no flag.
- **Cause:** The ledger did not judge the model's inputs while a vector stood.
- **Fix:** From version 7 it always does. `Market.isStressedByModel` decides whom the doubt flags, for the books and the reference alike.
- **Test:** `ModelBesideAVectorTest`, which also shows the bug under version 6.
- **Cost:** Options with vectors are checked at each move, as others are. A new vector or new terms visit the holders of a doubted option.
- **What failed:** At first a list that was under way took its reasons from the new vectors. `BookEqualsReferenceTest` found that. The books also applied the rule under earlier versions, which `SharedSheetTest` found under version 1.
