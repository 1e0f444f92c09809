# A lagging copy of a feed with whole seconds was taken for a lossy one

- **Found by:** A tester of the price desk's fixes (a model).
- **How it showed:** Two sites' copies ran 40 ms behind the third's, and the third site was killed. Every holder was still stale 15 s later, although both copies had every tick.
- **Cause:** `CopyAudit` judged a mark once the copy's watermark was 30 ms past its date. A date in whole seconds is mostly older than that when the tick is published.
  The false distrust used to end 3 s after the earliest copy did. It became lasting when distrust was made to wait for a whole copy.
- **Fix:** The watermark must also be 30 ms past the mark's epoch, by when the tick had certainly been published.
- **Test:** `WholeSecondsTest.laterCopiesKeepItFreshWhenTheEarliestSiteGoesDark`.
- **Cost:** A true loss is counted later, by the time that its tick took to reach the leader. It is missed if the copy has had the instrument's next tick by then.
