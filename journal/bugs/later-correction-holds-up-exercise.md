# Correcting a later sale sent an exercise back to suspense

- **Found by:** a property test of inputs in random orders, written by a model.
- **How it showed:** An account exercised its call, and wrote two the next day. Correcting that to three left the exercise waiting for good, flagged.
- **Cause:** [An earlier fix](bust-leaves-exercise-standing.md) had any amendment check the holding again, and the check is of the present holding.
- **Fix:** An amendment of a later trade counts only if the later fills, taken together, have not taken from the holding.
- **Test:** `DeliveryOrderTest.soDoesTheBustOfAPurchaseThatCoveredALaterSale`, and its opposite, `itWaitsIfALaterPurchaseLetItPassAndIsBusted`.
