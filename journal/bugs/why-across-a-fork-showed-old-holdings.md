# `why` across a fork showed old holdings

- **Found by:** A tester of the desk's tools (a model).
- **How it showed:** After a reshard, a split and a rename, `why` ended with 1,000 ELM, OAK and ASH. The account held 2,000 ELM and 1,000 ASH.
- **Cause:** Each half was cut to its movers and named before the two were joined.
- **Fix:** The parent gives its half uncut. The child carries it on in its own replay, which follows each name from the fork, and cuts only the whole.
- **Test:** `ActionsAuditTest.aSpanHasTheSameMoversWhereverItIsCutInTwo`.
- **Cost:** The parent sends a row for every instrument of the account. Until the child runs version 7 it asks for only the largest 100.
