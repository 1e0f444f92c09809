# `Amount (TEUR)` and `Amount (RMB)` were loaded as dollars

- **Found by:** a tester of the clients and connectors (a model).
- **How it showed:** Nine headings with a scale or a currency were booked unscaled or as dollars, with exit 0.
- **Cause:** The reader listed the units and passed over every other word. Three fixes had each lengthened that list.
- **Fix:** The list is now of the words that are no unit. Any other word over a figure refuses the file, unless it is a currency that can be read. That covers every column of figures, so also `Yield (%)`. Refusing only words in brackets would have missed `TEUR` and `AMOUNTJPY`.
- **Test:** `UnclearFilesTest.aHeadingsUnitCountsHoweverItIsWritten` and `everyWordOverAFigureMustBeKnownOrSaidToBePlain`.
- **Cost:** A harmless word that the list lacks, such as `Betrag`, needs `--plain-words`, which the refusal prints.
