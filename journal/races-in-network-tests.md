# Races in the network tests

Two builds in a row each failed in one test that fails now and then. So a model read the network tests of `gateway`, `node`, `fix`, `transport` and `harness`
for calls that are made before the condition that they need. Only the first row below had been seen to fail, in [an earlier run](starved-tests.md#the-benchmarks-first-logon). The rest come from reading, and were not reproduced.

| Test | Race | Change |
|---|---|---|
| `BenchTest.killingTheLeadersSite…`, by FIX | The site could die before a session had anything saved, which rightly opens a gap | The outage waits until each session has had a report saved, and is no shorter for that |
| Every test on `HttpCluster` | A stall of 250 ms turns a 404 into a 503, and one of a second or two does that to other replies | While every node runs, a request of up to 8 KB is sent again for 20 s after those three messages. A long call is not, nor is any call in an outage |
| `DoubtsApiTest`, `ActionsApiTest`, `OutcomesTest` | They compare an answer's reasons exactly, and a stall adds one | They read again while an answer has a stall's mark |
| `LongCallTest` | The long call could end before the test had sent the second | It has three rounds, and the second call must pass in one. A node that keeps calls in one queue loses all three |
| `FirmOrderTest`, a caller that has hung up | The node could act between the test's write and its close | The request is held at its token until the socket is closed |
| `FirmOrderTest`, a shard that is behind | It waited for the holder's flag, but a returning shard at first flags everyone | It waits until the bystander has none, and then requires the holder's |
| `TokenTest`'s expected failure | A node that was slow to start gave a 503, which passed for the refusal that the bug lacks | It waits for the node, and takes no timeout for a refusal |
| `TokenTest`, `MinorityTest`, `FirmOrderTest` | One call had a few seconds, just after a node stopped or started | It is sent again after a 503 |
| `EnvelopeTest` | Its pause was a `parkNanos`, which may return at once | It waits in full |
| `FixCluster`, `HttpCluster` | A test could begin before its node had caught up, or had the agreed time | They wait for that |
| `ShardsTest` | A stale read could come before the node had replayed the account | It waits for the account |
| `RawVenue` | A report that was resent after midnight had another trade date | The date is fixed |
| Tests on `BookerFixture` | They start nodes, and ran beside the tests that use every core | They are tagged `network` |
| `faults/run` | A script that ran twice and then could not run failed the build | It fails only if no try could run. A revocation with a timeout of 2 s is tried again |

The resending costs something: a healthy cluster that now and then missed its timeout on a short call would no longer fail these tests. Each resend is printed.

We did not make the benchmark's venue begin at 1 again after an unanswered Logon, for the reason that the earlier run gives.

## What is left

`MissedRevocationTest` gives a revocation 2 s to reach a session, and `ScopeTest` has 10 s to use a token. A longer stall fails them.

## Review

A reviewer (a model) that wrote none of these changes read them against the promises. It planted no bug, and changed no test, since each way to tighten one would depend on speed again.

| Change | Verdict |
|---|---|
| `HttpCluster.send` | As strict about the promises. A 503 has an unknown outcome, and the caller is told to send it again. Every other reply is judged, so a test that expects a refusal still fails on a 200 |
| Reading again after a stall's mark | **Slightly weaker.** A needless `slow_call`, `out_of_touch` or `shard_behind` that passes by itself is no longer noticed, and the marked answer is not judged. One that lasts fails the test, and the unmarked answer must have the same figures and reasons as before |
| `LongCallTest` | **Weaker, about no promise.** A second call that is only sometimes held behind the long one can pass. One that always is still fails |
| `FirmOrderTest` | As strict. The holder must now be flagged after the bystander is clear, which is stricter |
| `TokenTest` | As strict, and its expected failure is stricter |
| `MinorityTest` | As strict. Only reads that must succeed are sent again, and the stopped nodes stay down meanwhile. Each refusal is still one call |
| `ShardsTest`, `EnvelopeTest`, `RawVenue` and the fixtures' waits | As strict. Every answer that `ShardsTest` gets must still be stale or flagged |
| `BenchTest` | Its checks are unchanged. On a very slow machine the outage may begin after the last fill, and the test then shows less |
| `faults/run` | As strict. A script that passed never failed the build |

## A race that a full run found

`GapTest.aMessageThatIsTooLongAtEachResendIsGivenUpAndTold` counted no loss once, although the node's log had it. The likely cause is that its wait for the third connection to drop was met by the second one's state,
since a Logon can be answered before the session's health shows it. The test now waits until each connection shows, and still requires exactly one loss.
A reviewer (a model) confirmed the cause by reading. Only the first connection can now meet, by chance, a message that is too long before its Logon has been taken up.
