# `why` blamed trades for a late dividend

- **Found by:** A tester of the desk's tools (a model).
- **How it showed:** In a span with no fill, prices gained 2,000 and trades lost 2,000.
- **Cause:** A late action changes all holders, and then corrects the fills since its time. The untraded copy of the account got only the first step. Late splits and adjustments had the same fault.
- **Fix:** `Effects.toFills` names the fill behind each correction, and the copy takes those of fills from before the span.
- **Test:** `ActionsAuditTest.aLateActionIsNoTradeUnlessTheSpanHasTheFillThatItCorrects`.
- **Cost:** A replay reads the span's recent fills once for each late action that concerns the account.
