# A node that died as its call was answered passed for a standby

- **Found by:** A model that listed what a drop copy can't show. Another, which checked that list, saw that this one could be fixed.
- **How it showed:** A venue answered a dialling node and sent it fills, the node died, and within 4 s another node's call began a new numbering. The fills were gone, with no flag.
- **Cause:** A call counts for nothing while its lease runs, as it may be a standby's. By the lease's end the other node spoke for the session, and the call was closed as if a second copy had covered it.
- **Fix:** The call is judged when its lease ends. It is a loss if its node has said nothing since a connection logged on that caught up without accounting for it, unless an older copy went on.
  A later connection of the new numbering can't take the call up. The shard keeps nothing new.
- **Test:** `RenumberingTest.aNewNumberingJustAfterAnotherNodesCallWasAnsweredIsALoss`, and six cases in `SessionsTest` from `aCallThatIsNeverHeardOfAfterANewNumberingIsALoss` on. Three of those show what stays quiet.
- **Wrong guess:** That the shard had to decide at the other node's Logon, and so flag at every Logon beside a standby.
- **Cost:** A standby that is killed or paused in the 4 s before a new numbering's Logon flags every account, as one did that was killed earlier. So can a shard that stops for 4 s within half a second of that Logon.
