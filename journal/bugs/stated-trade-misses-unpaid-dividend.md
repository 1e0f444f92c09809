# A trade that only a statement had booked missed its dividend

- **Found by** a property test of a week in random orders, written by a model.
- **Showed** as cash that lacked 66 with no flag, once the late fill was dismissed as its flag said.
- **Cause.** The statement booked the shares, and its cash did not have the dividend yet. Nobody was paid for shares that came as a break.
- **Fix.** Dismissing the trade, or an exercise, flags `unclear_order` if a dividend lies between it and the cut-off.
- **Test.** `LateStatementTest.itMayLackTheDividendOfATradeThatOnlyItHasBooked`, `itMayLackTheDividendOfSharesFromAnExercise`
- **Left.** The flag ends with the next statement, even one that still lacks the dividend. If the fill never comes, nothing tells when the shares were bought. In both cases the dividend is booked as a break once it is paid.
