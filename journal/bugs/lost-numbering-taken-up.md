# A numbering that had lost reports was taken for the present one

- **Found by:** `AnyVenueTest`, seeds of the unruly venue.
- **How it showed:** Five orders of events left an account short of trades, with no flag. Each had a new numbering and a second connection soon after.
- **Cause:** A connection with no report was taken up by any later one. A Logon was matched to an old bookmark although a later connection had used its number. A link that died in silence was taken to have ignored the check of its numbering. And a failed check, or a GapFill, was forgotten if the connection ended before it was judged.
- **Fix:** Each is closed in `Forerunners`, `Link.prove` or `Numbering.conclude`. A node also remembers its last few connections, whose ends the journal may lack.
- **Test:** `AnyVenueTest` with `-Dvenue.seeds=10000`. Each took thousands of seeds to show.
- **Wrong guess:** Handing a connection's guess on to the next. It hid the guessed one for good if the first was never taken up: 52 false flags in 10,000 seeds.
