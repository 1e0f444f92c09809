# A node that died as it answered a Logon could lose fills with no flag

- **Found by:** the model that was trying to mend a false flag, with a test of the case that must stay flagged.
- **How it showed:** The node died before the shards heard more than that the connection was opening. The venue sent fills to it, began a new numbering and logged on again, and nobody was flagged.
  If instead it went on with its numbering, and that was past the day before's, everybody was flagged for no loss.
- **Cause:** The shards did not know an opening connection's Logon. Any later Logon over 1 took it up, and a Logon of 1 within its lease passed for the session's first.
- **Fix:** The first report has the Logon's number. The connection is taken up only once that number has been gap-filled, and until then it speaks for the session. A call has no number yet: it is taken up by a known numbering, or by one with a GapFill before its Logon.
- **Test:** `RenumberingTest`. Six of its cases of a cut failed before. `AnyVenueTest`'s well-behaved venue is now flagged in none of 10,000 seeds.
- **Wrong guess:** That the Logon's number is always asked for. In a session's first connection the node's own file can be past it, as seed 409 showed.
- **Cost:** A node that dies just before it answers a Logon flags every account if the venue then begins anew, at whichever node. So does one that dies while it dials, if the next numbering begins with queued reports.
- **Left:** [Two cases of a session that is dialled](what-a-drop-copy-cannot-show.md).
