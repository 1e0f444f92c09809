# A reset after a Logout that reaches exactly the old number

Seeds 2301676, 2406216, 2409491, 2507558 and 2509252 of `AnyVenueTest` lost fills with no flag. Within declared hours that is [now a gap](../proved-spans.md). Outside them it still is not.

| | A quiet night | A loss |
|---|---|---|
| Evening | A venue that never resends logs out with number 9 | The same |
| Night | Nothing happens | It resets its sequence, and numbers nine fills |
| Morning | It logs on with number 10 | The same |
| We ask for 1 to 9 | One GapFill | The same |

`UnprovenLogonTest.thatVenueSendsTheSameBytesAsOneThatHadAQuietNight` plays both histories, and checks that the venue sends the same bytes. Any rule that flags the second flags the first,
which is every morning at a venue that resets weekly.

| Evidence that was considered | Verdict |
|---|---|
| A resend of the last report | It is asked for already. This venue gap-fills it in both histories |
| A resend of the Logout or of the old Logon | FIX gap-fills administrative messages |
| OrigSendingTime (122) on the GapFill | An engine with no store has no original time to give |
| The exchange of Logouts | It proves that the old sequence is whole, and says nothing of the night |
| The session's declared hours | Used, at the price of flagging every restart of such a venue within them. Seed 2409491 declares none |
| Refusing a Logon without tag 141 | The venue then discards the same fills by a reset that we asked for |
| **Our own numbers** | Used. An engine normally resets both directions, and then asks for our messages from 1, by a ResendRequest or tag 789. If it does so at a Logon that seems to continue, and resends no report, that is now a loss |

The last rule needs a node whose own next number is above 1, or tag 789. It does not end that seed, because the model's venue ignores our numbers. Making the model check them would have made the test easier.
