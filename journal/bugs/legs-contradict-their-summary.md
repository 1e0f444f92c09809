# Legs that contradicted their summary were booked

- **Found by:** A tester of the FIX connector (a model).
- **How it showed:** 100 put spreads at a net 3, with each LegLastPx 0, were booked for nothing, so equity was 30,000 too high. A correction from 100 lots to 40, whose legs repeated the order's LegQty, left 100. Neither raised a flag.
- **Cause:** A leg's price counted if its field was present. LegQty counted whenever nothing showed that the order was larger, even against the leg's ratio.
- **Fix:** Both reports are rejected. [A later fix](summary-amounts-not-compared.md) compares all the legs' prices with the summary's. One leg may differ from its ratio, as a stock's ratio may count round lots.
- **Test:** `StatedFieldsTest.legsThatAllCostNothingAreBookedOnlyIfTheirSpreadDoes` and `anOrdersLegQuantitiesAreNotBookedAgainstEveryRatio`.
- **Cost:** A few more look-ups of fields for each summary. A single leg at zero is still booked, and is judged only against its mark.
