# A what-if did not say that its proposed fill used an override

- **Found by:** a tester of the clients and connectors (a model).
- **How it showed:** A purchase of a stock that was overridden from 100 to 10 was valued at 10, and no field said so.
- **Cause:** The supposed margin had the mark, but the JSON, the command and the console left it out.
- **Fix:** Every margin that stands alone in JSON has `overridden`. The command's title and the console's badge cover both margins, also for `incomplete`.
- **Test:** `ActionsApiTest.aWhatIfSaysThatItsProposedFillUsesAnOverride`, and `ExampleIT` for the command.
- **Cost:** One more field.
