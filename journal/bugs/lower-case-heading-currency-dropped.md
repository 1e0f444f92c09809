# Yen under `amount_jpy` were booked as dollars

- **Found by:** a tester of the clients and connectors (a model).
- **How it showed:** So were those under `Amount-JPY` and `Amount (JPY m)`.
- **Cause:** The first fix read only a last word in capitals, and knew few scales.
- **Fix:** Any word that is a currency's code counts, in any case, and so does any word that is a scale. Five English words count only in capitals.
- **Test:** `UnclearFilesTest.aHeadingsUnitCountsHoweverItIsWritten`.
- **Cost:** A heading with two currencies, or with a lone `k` or `m`, is refused.
