# NetMoney was not compared if the instrument was not defined yet

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** A fill in a new bond had a NetMoney 20,000 above its value. After the definition, equity was 20,000 too high with no flag. GrossTradeAmt, SettlCurrAmt and a summary's NetMoney passed too.
- **Cause:** `ChargeFields` needed the multiplier, and passed over a report that had none. The conditions of an order's total, and of a correction that named no contract, were never journaled.
- **Fix:** Each amount now gives the intervals in which the trade's value may lie. `TradeValue` compares a known value with them, and otherwise journals the multipliers that would fit, as one of the `Conditions`. A summary's value is the sum of its legs'.
- **Test:** `LateDefinitionTest` has sixteen more reports, each before and after five definitions. `StatedFieldsTest.netMoneyIsComparedOnceItsBondIsDefined`, `aSummarysNetMoneyIsComparedWithItsLegs` and `soIsThatOfACorrectionOrATotalBeforeItsDefinition`.
- **Cost:** Only for reports that state such an amount.
- **Limit:** A capture's or a correction's NetMoney may include charges that it does not state, so it fixes no multiplier. The nearest power of ten is then required. Undefined legs are required to share one multiplier. Either can flag a sound account, and neither can hide a wrong figure of one instrument.
