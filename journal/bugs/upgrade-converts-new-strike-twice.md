# A strike from before the upgrade was converted twice

- **Found by:** a tester of the operator's tools (a model).
- **How it showed:** a strike of 45 was loaded under 0.4.0, ahead of its split. The split came after the upgrade and halved it again, with no flag.
- **Cause:** version 4 did not note when terms changed, and no note was read as no change.
- **Fix:** a split within 14 days of the upgrade flags an option whose strike no OSI symbol bears out, and any instrument with a `liquid_quantity`. Flagging every option was considered, but nearly all real ones have a symbol, which shows the old strike.
- **Test:** `AcrossTheUpgradeTest`.
- **Cost:** those flags, once, until they are confirmed.
