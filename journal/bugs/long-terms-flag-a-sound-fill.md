# A sound fill stayed flagged after its option was defined

- **Found by:** A tester of the clients and connectors (a model).
- **How it showed:** A report with many terms and both amounts said "more terms than can be kept".
- **Cause:** The conditions on its multiplier took the words past 128 characters.
- **Fix:** Under version 7, `StatedTerms.longTerms` holds up to 256.
- **Test:** The three longest reports in `LateDefinitionTest`.
- **Cost:** None for a defined instrument.
- **Tried:** Two records for one trade lost a true flag in that test, because ending one doubt ends all of that trade's.
