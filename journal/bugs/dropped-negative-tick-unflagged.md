# A refused tick left its holders fresh

- **Found by** the project's own records, and shown by a tester of prices and the margin engine (a model).
- **How it showed.** After a tick of -70 the holder stayed fresh at 100.
- **Cause.** The node skipped the tick and kept the watermark.
- **Fix.** A refused tick ends that site's mention of the instrument until a later good one. The rule for dropped symbols then makes it `never_priced`, unless another site's copy is sound.
- **Test.** `OmissionsTest.aRefusedTickLeavesItUnpricedUntilALaterOne`.
- **Cost.** None.
