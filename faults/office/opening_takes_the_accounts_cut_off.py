"""An opening position is put in the shares of whatever cut-off its account has, not of the one that its own file gives.

Earlier: the accounts are loaded as of Tuesday, and the positions with `--as-of` Monday. `load` prints that Monday is the cut-off, but the shard
keeps Tuesday. Tuesday's 2 for 1 split is not applied: 1,000 shares at 25, equity 25,000 with no flag. Right: 2,000 and 50,000.
None: 2,000 new shares are transferred into an account today, by `load positions` with no `--as-of`. The manual says that such a row is "in the shares
of the moment when it is journaled". Yesterday's split is loaded afterwards and doubles it: 4,000 shares, equity 100,000 with no flag. Right: 50,000.
A refusal or a flag would do in each case.
Cause: Statements.cutOff answers an earlier cut-off with `duplicate`, and Openings.cutOffNs gives every row the account's.
The control gives both files Monday, and transfers into an account with no cut-off."""
from desk import CONTROL, at, run, wrong

MONDAY, TUESDAY = at(3, "21:00"), at(2, "21:00")


def case(d):
    d.stocks(MONDAY, ELM=50, OAK=50)
    d.post(
        "splits",
        dict(source="actions", sequence=1, instrument="ELM", new_shares=2, old_shares=1, effective=at(2, "14:30")),
    )
    d.must("accounts", "account,cash\nEARLIER,0\n", "--as-of", MONDAY if CONTROL else TUESDAY)
    code, _ = d.load("positions", "account,instrument,quantity\nEARLIER,ELM,1000\n", "--as-of", MONDAY)
    yield wrong(d.see("EARLIER"), 50000 if code == 0 else 0, "an earlier cut-off")
    d.must("accounts", "account,cash\nNONE,0\n", *([] if CONTROL else ["--as-of", MONDAY]))
    code, _ = d.load("positions", "account,instrument,quantity\nNONE,OAK,2000\n")
    d.post(
        "splits",
        dict(source="actions", sequence=2, instrument="OAK", new_shares=2, old_shares=1, effective=at(1, "14:30")),
    )
    yield wrong(d.see("NONE"), 50000 if code == 0 else 0, "no cut-off")


run(case)
