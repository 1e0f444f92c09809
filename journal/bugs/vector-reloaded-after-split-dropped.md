# A vector that was loaded again after a split stopped standing

- **Found by** a tester of prices and the margin engine (a model).
- **How it showed.** A requirement fell from 140,000 to 120,378.55.
- **Cause.** Its gains were recognised as old and converted, and its `underlying_price` was not.
- **Fix.** Both are converted. After a split that is not whole the gains are unchanged, so there the price that stands tells. My first version failed on an option that had become a bond, which `EveryInputTest` caught.
- **Test.** `ConsistentTermsTest.aVectorThatIsLoadedAgainAfterASplitStillStands`.
- **Cost.** None.
