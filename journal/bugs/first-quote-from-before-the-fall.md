# A new option's quote from before a fall passed

- **Found by** a tester of these fixes (a model).
- **How it showed.** An option that was defined after a fall needed 367,705 for 422,756, with no flag.
- **Cause.** Nothing was known of the underlying from before the option's definition.
- **Fix.** The history of levels is kept whether or not there are options. It begins with version 5.
- **Test.** `OptionsAtTheMarksTest.anOptionThatIsDefinedAfterAFallMayHaveAQuoteFromBeforeIt`.
- **Cost.** That of the history.
