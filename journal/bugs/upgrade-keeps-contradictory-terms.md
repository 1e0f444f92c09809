# Terms that contradict their symbol survived the upgrade

- **Found by** a tester of these fixes (a model).
- **How it showed.** A seller needed 18,000 for 36,000, with no flag.
- **Cause.** Only new and changed terms were checked.
- **Fix.** When version 5 takes effect, their holders are flagged `unadjusted_option` until the terms are mended or confirmed.
- **Test.** `ConsistentTermsTest.suchTermsFromVersionFourAreDoubtedUntilTheyAreMended`.
- **Cost.** One pass over the instruments' names at the upgrade.
