# A bond of another maturity was booked with no flag

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** A sale of an issuer's 2035 bond closed a holding of its 2030 bond.
- **Cause:** Only MaturityDate was compared. FIX 4.2 gives a month and a day.
- **Fix:** Every form of maturity is read as it is for contracts, and is compared.
- **Test:** `StatedFieldsTest.aBondOfAnotherMaturityFlags`.
- **Cost:** A bond that is reported by a month alone before it is defined flags its account, even if the month is right.
