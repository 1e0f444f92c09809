# A late split or a bust missed an exercise from before the upgrade

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** calls were exercised under 0.4.0. After the upgrade a late split left the exercise at the old strike, with equity of 81,800 for 99,800. A bust of their purchase left 400 shares and 4 short calls. Neither was flagged.
- **Cause:** version 5 keeps each delivery so that it can be judged again. Version 4 kept none, and no record was read as no delivery.
- **Fix:** each instrument notes the time of the upgrade that it lived through. A split dated before then flags everyone who has held its options. A bust or an earlier fill flags the account if a trade at no price shows a delivery, or, for a bust, if that trade may have been forgotten. The delivery can't be taken back, as its terms were not kept.
- **Test:** `AcrossTheUpgradeTest`.
- **Cost:** on a busy shard, any bust of an option's trade from before the upgrade flags its account.
