# A dividend's payment counts twice if an amendment has changed the dividend (open)

- **Found by** a property test of a week in random orders, written by a model.
- **Showed** as cash that was 60 off, with no flag. The bank paid on 100 shares, the trade was corrected to 50, and the payment was then loaded as cash, which the manual says not to do.
- **Cause.** A payment is recognised only by its amount, and an account keeps only what the dividend comes to now.
- **Not fixed.** It needs each former amount in the account's stored state, and no attempt was made. Flagging any cash after an amended dividend would flag ordinary wires. The next statement finds it as a break.
- **Test.** `KnownFailure` in the order test, which must still fail.
