# Open faults of credentials and room

A reader of the project's own records (a model) listed these. None loses an input or gives a wrong figure. Only the reasoning is recorded: no fix was built.

## A node that has missed the revocation of `admin.token` honours it

The node sees the same in two worlds: silence from both peers, and the secret that is in its own file. In one, two sites are lost, and the operator must run `status` and `attest` with it, as
nothing else works there. In the other it was revoked during the cut. A bound on time would lock the operator out of the first for good. Its reads alone could lapse, as issued tokens' do,
but then nobody could see a surviving site's figures, and `attest` is the worse of the two. Writing the new secret to that host and restarting the node ends it at once.
`TokenTest.aNodeThatIsAloneRefusesARevokedAdminToken` is expected to fail.

## A link with `#token=` stays in the browser's history

The browser records the address before the page's script runs, and no page can delete that. A link that worked once would not start a wall screen again after a restart, which is its only use. Give
such a screen a `read` token of its own, or type the token into the form. `ConsoleMarksTest.aTokenInALinkIsNotKeptInTheHistory` is expected to fail:
Chromium's history lists both the link and the address that the page put in its place.

## A shard whose reserve is spent takes no more new instruments

Firm-wide inputs have one order, so later ones wait behind that, and its answers say `shard_behind`. Taking it would run the heap out, and passing over it would give that shard other figures. Refusing it at shard 1 would
let one shard stop the firm's new instruments. `ShardRoomTest.aShardWhoseReserveIsSpentStillTakesWhatShardOneHasAccepted` is expected to fail.
