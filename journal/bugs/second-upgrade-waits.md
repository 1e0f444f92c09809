# After an upgrade that was backed out, the next one waits

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** The 0.4.0 folders were put back after a trial, and ran on. At the second upgrade all three counted as damaged, as they were not of the start in the trial's notes. Nothing was lost.
- **Judged to be no bug.** The upgrade has "no way back", and the notes say truly that these nodes have been further in other folders. Whoever backs out all the same deletes `*.high-water`, and the upgrade's steps say so.
- **Weighed and dropped:** Trusting a folder whose journal has grown since the first upgrade. So has an old copy that was started once by the old release by mistake, after a real upgrade had saved fills. Nothing in the note shows
  whether any were saved, so that would trade fills for a wait.
