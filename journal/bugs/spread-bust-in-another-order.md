# A spread's sound bust was rejected if it listed legs of one root in another order

- **Found by:** A tester of the FIX connector's fixes (a model).
- **How it showed:** A bust named both futures of a spread by their root, with the second one's quantity first. The spread stayed booked, under a flag.
- **Cause:** [The comparison of a bust's legs](spread-bust-states-other-figures.md) tied each to the first booked leg that its name fitted.
- **Fix:** `BustedLegs.ofNamed` places the narrowest names first, and a root prefers the leg that has its figures. The shard still compares every figure, so a wrong tie can only reject.
- **Test:** `DeclaredSpreadsTest.aBustMayListLegsThatShareARootInAnotherOrder`, whose four sound busts failed without the fix.
- **Cost:** Nothing for a fill.
