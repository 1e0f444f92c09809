# Busts that agreed with their trades were rejected

- **Found by:** A tester who sent the same reports to this build and to the last release (a model).
- **How it showed:** The trade stayed, and its account was flagged, if an option's bust gave its root and only some terms, or if a spread's bust did not show its legs' sides. A bust of a put or a future that gave only the root undid a call, with no flag. A bond's fill that stated the right month before the bond was defined stayed flagged.
- **Cause:** A bust was read as strictly as a fill, which must name one contract and each leg's side. A bare root was compared with nothing but the trade's root. A waiting fill could keep only a day of maturity.
- **Fix:** The terms that a bust gives are compared with its trade's contract, and it is held if that has not come. A bust's legs need no sides. A waiting fill keeps its month.
- **Test:** `StatedFieldsTest`, from `aBustMayGiveOnlySomeOfItsOptionsTerms` on, and `LateDefinitionTest`. Three cases of a spread's bust are still expected to fail. Each flags its account.
- **Cost:** One more look-up of the contract for each bust.
