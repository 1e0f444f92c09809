# A second copy brings back an earlier correction (flagged, but for one case)

This describes version 5. [Version 6](../declared-spreads.md) replaced the rule.

- **Found by:** two testers of the FIX connector (models).
- **How it shows:** A trade of 100 shares is corrected to 200 and then to 900, and the corrections repeat its TransactTime. With two copies of the drop copy, a few milliseconds apart, some accounts hold 200 for good, with no flag and no fault: 22 of 150 in one run with captures that keep their TradeReportID. ExecutionReports do the same. A copy or second sender that lags brings back 200 until its next correction, or for good if its node dies first.
- **Cause:** Such corrections are ranked by SendingTime and MsgSeqNum, and each copy has its own. A capture that is named by its figures counts as new if it was sent later than its namesake (`Targets.amendment`). One with an id of its own keeps the time of whichever copy saved it first.
- **Fix:** A flag, with no change to any figure, identity or rank. A `CorrectionSent` follows each correction that is ranked by its time of sending, repeats too. It gives the sender, the connection, and when that connection's first report was sent. The shard keeps a trade's latest 16 (`SendingOrder`), so no look-up can race with a save. It raises one `conflict` for the trade if the corrections differ in figures or charges, are no single chain, and are of two copies. They are if their senders differ, or if a connection passed over another's time of sending, or gives a saved correction a later time, without having brought the other.
- **Tests:** `CorrectionsOnTwoCopiesTest`, `SendingOrderTest`.
- **Cost:** A trade that is corrected twice in this way on two copies is flagged even if its figures are right, until it is dismissed. A bust does not end that. So is one whose only copy, after a new Logon, repeats such a correction as a new message with no PossResend. Each such correction takes one more position in the journal.
- **Still open:** A copy whose first report after its Logon is sent later than the other's last correction looks like one copy that has moved. With captures that keep their TradeReportID, the earlier figures stand with no flag until it sends the last (the expected failure in `CorrectionsOnTwoCopiesTest`). The Logon's own SendingTime would narrow that. Corrections that wait for their trade, or have PossResend, are not compared.
- **A false flag that came with it:** A tester (a model) showed it with one copy that resends: after a correction that came before its trade, under a new numbering, or with an OrigSendingTime that is 1 ms off. `faults/fix/one_copy_resend_flags_corrections.py` shows it. The fix stays, as its bug was worse.

## The attempt to get the order right

[correction-order.patch](../prototypes/correction-order.patch) goes by the order on one connection. A correction is new if its namesake ranks no higher than what that connection has brought. The n-th return has one name on every copy, two aliases tie one sender's capture to another's, and what may be a late copy or a return is flagged until the connection has caught up. It passed the first two scripts and the module's tests. It is not in use, since a tester found two new faults in it, each with no failure of a node:

| Case | With the patch | Likely cause, from reading |
|---|---|---|
| Three corrections with one SendingTime, the last of only the commission. One copy is enough | 38 of 40 accounts paid the old commission, and all were flagged | The raised rank equals the next correction's time, so the two pass for one message. The tester's first guess, a second copy's burst, was wrong |
| A second sender brings a trade and two corrections, each with its own TradeReportID, in one burst | 39 of 40 accounts stayed flagged | Two aliases on their way name each other, so `Sightings.tradeOf` finds no trade, and the doubt is kept under another key |

Its tests sent the second copy's trade apart from its corrections, and so missed both. It also left ExecutionReports wrong (45 of 600 accounts), and a late copy whose first message is the earlier correction.

## Wrong guesses

- Dropping the second booking is not enough: the first correction may be saved with the later copy's time, and the second with the earlier copy's.
- Flagging every return to earlier figures that follows a Logon flags a well-behaved venue with one copy (`AnyVenueTest`, seed 272).
- Equal figures do not make a repeat, since the charges may differ.
