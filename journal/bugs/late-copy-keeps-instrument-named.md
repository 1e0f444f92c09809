# A late copy of a feed kept an instrument fresh

- **Found by** a tester of prices and the margin engine (a model).
- **How it showed.** A price 8 s late had an age of 35 ms, as only the late site had the instrument.
- **Cause.** A copy counted as live if its watermark moved, however old that was.
- **Fix.** A copy has a say only while it is under 100 ms behind the journal's watermark. A limit on its age would have silenced all three copies of a slow feed that is still fresh. Ages for each instrument would put them in every epoch.
- **Test.** `OmissionsTest.aLateCopyDoesNotVouchForIt`, which allows 240 ms.
- **Cost.** Until the drop, such an instrument has the age of the best copy.
