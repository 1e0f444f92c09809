# An issuer's bond or preferred share was booked as its common stock

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** 100,000 of face at 98, with the CFICode DC under the ticker DUK, became 100,000 shares. Equity rose by 1.2 million, with no flag.
- **Cause:** Most debt codes and all preferred codes could mean a stock, for the sake of exchange-traded notes and preferred shares that are held as stocks.
- **Fix:** Under a plain ticker they can mean only a bond, so a stock of that name rejects them. Convertibles, medium-term notes and the like are bonds under any name. A preferred share's own ticker still passes.
- **Test:** `StatedFieldsTest.anIssuersOtherSecuritiesAreNotItsStock`.
- **Cost:** An exchange-traded note with a debt code needs the SecurityType ETN. A preferred share with a ticker that looks like a common stock's is rejected.
