# An alias of a merged stock priced its buyer

- **Found by:** A review of the causes of other bugs (a model), and then a run on real nodes.
- **How it showed:** A late file gave the target its ISIN, and a price under that marked the buyer: equity was 60,000 for 80,000.
- **Cause:** The alias was given to the buyer.
- **Fix:** It is refused. The target's names also stay merged when its buyer is joined with another name. See [the design](../names-and-joins.md).
- **Test:** `DatedNamesTest.noFirmWideInputUnderTheTargetsNameChangesTheBuyer`.
- **Cost:** A late trade under such an alias must be sent under the target's symbol.
