# Three errors of version 6 outlast the upgrade (open)

- **Found by:** A tester of the operator's tools (a model).
- **How it showed:** After the upgrade's steps, three accounts that should have had 200,000 had 196,000, 150,000 and 66,000, with no flag. The first lacked a dividend under a name that was renamed onto a defined one. The second had a late fill from before two mergers. The third held an option that was defined late, by a row from before a special dividend.
- **Cause:** The rules that version 7 has for these act as inputs arrive, and a repeat is a `duplicate`.
- **No fix was tried.** Version 6 did not record which fills or holders it got wrong, or when an option was first defined. A rule at the activation would have to flag every holder of a joined stock, or every option on a stock with a special dividend, and so would flag sound books.
- **What mends each,** as run on real nodes: a statement mends the mergers, and the option's adjustment mends the option. The dividend needs a statement from after its pay date. Taking it back and sending it again under the new name left the error as it was.
- **Tests:** Three in `ErrorsOfVersion6Test` are expected to fail, with the same errors of 4,000, 50,000 and 134,000. A fourth passes the same stories under version 7.
- **Later:** [Version 8](../bugs-of-0.6/upgrades.md) has ended this.
