# A correction with no instrument undid an earlier one's

- **Found by:** a tester of the FIX connector (a model).
- **How it showed:** A trade that was corrected to MSFT went back to IBM.
- **Cause:** It fell back on the original's.
- **Fix:** The trade is in the instrument of the highest-ranked correction that names one.
- **Test:** `AmendmentOrderTest`, "a correction of the instrument, and two that name none".
- **What failed:** Taking the instrument of the correction that it names leaves out one that names the trade itself. Taking the present one depends on
  the order of arrival.
- **Cost:** Nothing.
