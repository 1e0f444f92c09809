# Old copies passed for current on machines that had been replaced

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** Two nodes were copied, and later began again on new machines. The copies were put back there, and 90 of 100 saved fills were gone with no flag.
- **Cause:** The note compared counts of starts, which begin again on a new machine, so the copies seemed to be ahead.
- **Fix:** Each start has a random id, and the folder must have the note's. The id is changed in steps, so that a power cut leaves the two with one in common.
- **Test:** `OldCopyTest.andOnAMachineWhereTheNodeHasBegunAgainWithAnEmptyFolder`, and `aPowerCutAtAnyStepOfAStartLeavesTheFolderSound`.
- **Not chosen:** Refusing a count that is ahead by more than one. Two counts can be equal by chance.
- **Cost:** Three more syncs at a start. A folder that ran elsewhere must bring its note back, or it catches up as a restored one.
