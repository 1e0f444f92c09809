# Telling an old file from a true return

This is the rule of version 5. From version 6, [rows state their time](stated-at.md).

Terms carried no date. A desk that edits a rate in its master file, and edits it back, sends the same bytes as one that loads yesterday's file by mistake.

| Rule | A true return | An old file | Verdict |
|---|---|---|---|
| The last row stands (0.4.0) | Right | Wrong, with no flag | A bug |
| Refuse a whole row that brings back a replaced term | Refused, and the holders keep a wrong rate with no flag | Kept out | [Undone](bugs/true-return-refused-as-old.md) |
| Apply every return, and flag it | Right, but a desk that moves rates daily is always flagged | Flagged | An ordinary day is not quiet |
| Require a date on each row | Refused from every program that was written for 0.4.0 | Kept out | Breaks too much |
| **Apply every return, and flag those that have a sign of age** | Right | Flagged if it has the sign | Chosen |

A row has the sign if it is whole, and it brings back a term in one of three ways:

- with an opening price that has since been replaced, and that the term stood beside, unless the term [follows the price](bugs/old-terms-flag-too-wide-and-too-narrow.md);
- as it came with the standing opening price, in the definition or the day's file;
- after a row that only changed terms, such as a rise by hand, replaced it.

An instrument from before the upgrade has an unknown past, so [the first cut of each rate](bugs/upgrade-forgets-replaced-rates.md) counts as a sign too.

What is left has no sign: rows that only change terms, and whole rows that replace each other at one opening price. Both are how a desk raises a rate and lowers it again.

The flag ends when the term changes again, unless that row has the sign too and does not put back what the first displaced. So loading today's file again ends it, and loading another old one does not, [even if it follows the price](bugs/second-old-file-ends-flag.md) from the first.
