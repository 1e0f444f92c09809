# Correcting a later sale put an exercise back into suspense

- **Found by** a property test of a week in random orders, written by a model.
- **Showed** in the manual's order: exercise one call, sell two the next day, and correct that sale. It came with judging deliveries again, and was never released.
- **Cause.** A delivery was checked against the present position alone, which the later sale had turned round.
- **Fix.** It also passes if the account held the contracts at the delivery's own time: the present position less the later trades at a price.
- **Test.** `OrderPropertyCasesTest.anExerciseStandsWhenALaterSaleIsCorrected`, `OrderPropertyCasesTest.contractsThatWereSoldSinceAreExercisedOnlyOnce`
- **Rejected.** Judging again only when a later *purchase* is amended would still have flagged a corrected earlier purchase.
- **Cost.** One walk through the options' recent fills for each batch in which a delivery starts to wait. It was not measured.
