# A restarted node's first image undid a correction

- **Found by:** a tester of clients and connectors (a model).
- **How it showed:** One site's copy corrected 100 to 90, and another's lost that tick. When the second site's node restarted, its image brought 100 back for good, fresh.
- **Cause:** A current image with another price for the journal's time was taken for a correction. It looks just the same as the image of a copy that has lost one.
- **Fix:** The site asks the others first, and withholds the feed's watermark meanwhile. A site objects if it has seen the feed take that price back, or if its copy is live and came too late to have seen it.
  The same question mends a copy that had lost one correction and got the next: that one was dated too early, and lost to the journal's.
- **Test:** `CorrectionsTest`, which also holds that a correction which only an image brings still stands.
- **Options that were reasoned about and dropped:**
  - Never let an image correct the journal while another copy is live. That loses a correction which the other copy has lost.
  - Let the witness send its price again. The misprint is then the mark for a moment, and a lagging copy of a feed with whole seconds fights the others.
  - Keep the replaced prices in the ledger. Conflation hides some of them from it.
- **Cost:** Two new messages between nodes. An older node logs them as unreadable. Such an image counts a round trip later, or 150 ms later while a site is dark.
- **What is left:** If no running site has the correction any more, nothing can tell the two cases apart, and the image wins.
