# Two disputants kept from the third the files that it needed

- **Found by** a tester of the core (a model).
- **How it showed.** Two replicas differed, and the third lacked a file of reports. All three waited.
- **Cause.** A replica in dispute dropped every message about the fill index.
- **Fix.** It withholds only its originals. A file of reports is proved by its name, so it is served and taken.
- **Test.** `DisputeTest.disputantsGiveTheThirdTheFilesOfReportsThatItNeedsToDecide`.
- **Cost.** None.
