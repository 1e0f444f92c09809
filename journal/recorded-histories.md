# Recorded histories under faults

Testers (models) who wrote none of the code recorded what clients sent and got back while nodes failed under load, and checked the record against the promises.
Their recorder was written for 0.4.0, and is not part of the project.

| Build | Checker | Seed and faults | Exit | Cause |
|---|---|---|---|---|
| `089befef` | Unchanged | 101, default | 1 | The checker had the old rules |
| | Adapted | 102, quick | 1 | The checker. The record passes its final version |
| | | 103, default; 104 and 106, quick | 1 | [A false flag for a late copy](bugs/late-copy-flags-closed-source.md), since mended |
| | | 105, default | 0 | |
| With that mended, and most later fixes | Adapted | 201, default | 0 | Only five faults ran, on an overloaded machine |
| | | 202, quick; 203, default | 1 | The checker still demanded that flag. In 202 it also took a split and a dividend of one instant in the order of their sending, where the shard splits first. The manual does not state that rule |

With those two rules corrected, the records of 202 and 203 broke nothing else. No run lost or doubled an acknowledged input.

## How the checker was adapted

[Another model checked these](checked-tests.md#the-testers-checker). Change 8 is now out of date for a copy of a saved input.

| # | File | Change | Reason | Why it is as strict |
|---|---|---|---|---|
| 1 | record.py | The futures are defined with `max_move` 2 | A settlement further from the mark than `max_move` is now refused. Five were, which also broke the model's window of terms and the final figures | The same prices, negative ones too, must still be `saved` and modelled |
| 2 | rig.py, check.py, check_more.py | The checks of an account's own reasons leave out `gap NAME` (`own_flags`) | A gap now flags every account | See 3. A gap excuses no wrong figure: the holders' check of splits and dividends is excused only by a flag of their own |
| 3 | check_fix.py | `check_gaps` judges the gaps of **every** answer of every account, and requires all accounts of a shard to show the same gaps at a position | The same | The same windows and bounds, over more answers. New: a gap that misses an account fails |
| 4 | check_fix.py | `gap SENDER` is due in the old windows of `gap SENDER` or those of `gap SENDER@NODE` (which still need that node's ResendRequest) | A session has one gap now | The union of what was allowed. `SENDER@NODE` now fails |
| 5 | check_fix.py | An answer that lacks a report of over 5 s ago needs a gap **of its own source**, or a flag of its own. The excuse for an account with no trade yet is gone | Otherwise any other session's gap would pass it | Stricter |
| 6 | check_fix.py | At the end every account, not only the source's, must have `gap GONE`, and no other gap | As 2 | Stricter |
| 7 | record.py, check_more.py | After the cold start `gap GONE` is dismissed and one more export is taken. Subscribers run until then, and are compared with both that export and `live` (up to its position) | With every account flagged at the end, "the stream ends on the export's flags" would hold trivially | Restores that check, and adds the dismissal |
| 8 | record.py, check.py, workloads.py | A numbered input that is refused for a closed source must flag its account `rejected_report`. The writer then dismisses that, and a later resend must raise nothing. A resent text identity, which the shard still knows, must raise nothing | New flag (docs/identity.md, "What a shard refuses") | The flag is in the model, required and not just allowed. Without the dismissals it would fill an answer's ten reasons and hide the others |
| 9 | workloads.py | The same for the clerks' executions that are refused for their date, unless the cut-off covers them | The same | Exact counts, as before |
| 10 | check.py | B13 (one price for an epoch) compares figures, `overridden` and own flags, but not gaps | A Logout ends a gap between two epochs, and now shows on the clock accounts (seed 102: 1 of 17,403) | Gaps are compared by position, in 3 and in "one value for a tag" |
| 11 | workloads.py | A stock's dividends differ by 0.0055 | Near twins are now refused: 48 of 53 were, silently emptying that workload | Restores the coverage (37 of 37 taken) |
| 12 | mixed.py | `scenarios` rows have `underlying_price` | All 32 were refused without it | Restores the coverage |
| 13 | corrupt.py | Follows the renamed checks. "Another source's flag" becomes "a gap misses one account". New: "a refused trade flags nobody" | | |

## Later runs

By testers (models) who wrote none of the code. The first had three more changes to the checker, which [another has read](checked-tests.md). No run lost or doubled an acknowledged input.

| Commit | Seed | Result |
|---|---|---|
| f61e3f1e | 301, with the original checker | Failed nine checks: eight from this release's new rules, and one that was not traced |
| f61e3f1e | 302, 303, 304, 305, and 308 with wrong clocks | Passed |
| f61e3f1e | 306 | Failed: a stopping node gave 401 for a new token. That has had a fix since |
| f61e3f1e | 307, with power cuts | Failed: a false flag after a second copy returned, since fixed, and one rule of the checker |
| 092a441c | 401, 402, 403 | All failed, at load averages of 60 to 130 |

The tester judged the checker wrong in the last three. Its workload moves a rate back and forth with whole rows, which are now refused as old, and it counts those as applied. It also reported
`bust_after_statement`, and there it was right: [that flag was false](bugs/booked-fill-taken-for-a-bust.md). With both filtered out of copies of the records, those checks pass, and two others trip on the filter. The checker has not been mended, so no run has passed on that commit.
That a plain workload meets this refusal counts against the rule, which should be weighed again.

## The last runs

A tester (a model) adapted the original recorder afresh, and [another model checked that](checked-tests.md). A third ran it unchanged on the release's code. Each run dealt 3 to 12 faults on a busy machine.
None lost or doubled an acknowledged input, or gave a wrong figure, an understated age or a read out of order.

| Commit | Seed | Result |
|---|---|---|
| 8f1009dd | 101, 102 | The first failed and the second was stopped, both before the adaptation was complete |
| 8f1009dd | 103; 104, quick; 108 | Passed |
| 8f1009dd | 105, 106 | Failed two checks each. They pass after two changes to the checker that followed those runs. One excuses a short false `reset-COMPID` |
| 8f1009dd | 107 | Failed: a false loss, after two copies logged on together and one's node was killed. [It is open](bugs/returning-copy-taken-for-the-other.md) |
| 20e45947 | 901, 902; 904, quick | Passed |
| 20e45947 | 903 | Failed: 6 of 10,110 answers had a gap that the checker found undue, a second after a site was paused. Its record was not kept, but the pattern is that of [a second copy that does not count at first](bugs/second-copy-does-not-count-at-first.md) |
| a22680d2 | 1101, 1103, 1107, 1108 | Passed. A fourth tester ran these and the next four, with no check changed, at load averages of 20 to 330 |
| a22680d2 | 1102, quick | Failed: a false `reset-COMPID`, for that same open bug |
| a22680d2 | 1104 | Failed: it overran, so a copy from a closed source was over 260,000 inputs old and flagged one account, as the manual says |
| a22680d2 | 1105 | Failed "no node logs an error", for the two lines of a node that stopped at a write which the run made fail |
| a22680d2 | 1106 | Failed, with no final exports: a clerk's polls of `doubts` timed out for 90 s, at load 300. It is inferred that they waited behind replays of history |
| 6c7d57c2 | 1201; 1202, quick | Passed, with 10 and 14 faults. A fifth tester ran these and the next |
| 6c7d57c2 | 1203 | Failed twice. One flagged answer of 8,304 lacked a session's fills without naming that session, as [a shard had just returned](bugs/absent-shard-never-hears-of-session.md). And site c gave no export of positions for 30 s, at load 180, while its nodes were ready. That cause was not found, and it has no test |

## The scripts of release 0.4.0's bugs

On 8f1009dd, 182 of the 195 passed, and one showed [an open wait](bugs/waits-with-two-sites-running.md). Twelve could not run, as a token must now name its scope and the link protocol is version 7.
Copies with only those two changes passed there and on 20e45947.
On 6c7d57c2 the same 182 passed. Of the twelve copies, one timed out in its set-up at load 190, and passed when it was run again by itself.

## Tests that were run without their fix

`ReturnTest`, the cases of `BookerTest` for an ExecID's zeros and for two sources, those of `DropCopyInputsTest` for waiting rows, and those of `UnclearFilesTest` in 8b061cf1 and 173b052f each failed with the fix taken out.
