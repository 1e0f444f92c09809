# A stock's misprint made its option's misprint right

- **Found by** a tester of prices and the margin engine (a model).
- **How it showed.** A call at 3 for 30 lost its flag when its stock was put right after a minute.
- **Cause.** The option's quote was trusted because a suspect underlying explained it.
- **Fix.** An option's trusted quotes stand still while its underlying is suspect.
- **Test.** `MarkGateTest.anOptionsMisprintIsNotWashed`.
- **Cost.** None.
