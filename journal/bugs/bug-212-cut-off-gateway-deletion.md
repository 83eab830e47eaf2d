# Bug 212: a cut-off gateway serves a deleted blob past 60 s

**Found by** the model tester `history`, with `history-cut-off-gateway-deletion`.

**Symptom.** With 16 of 64 shards failed, a gateway served 5 of 5 blobs 65 s after their deletion.

**Cause.** The rule for outages counted every stale holder. Drained nodes on the gateway's side were still listed as sources, and added up to `f + 1` with
the failed owners. Also, a response of up to 10 MiB continued whenever its renewal was undecided.

**Fix.** Stale claims count only from owners in the gateway's epoch, and from the sources of slots that a leader has just reported as incomplete. `f + 1` of those
without the tombstone are more than `f` failed shards. With `2f + 1` authoritative votes, every source counts. An undecided renewal is repeated for 10 s and then resets the
response, unless that is buffered and a leader confirms an outage.

**Tests.** `TestCutOffGatewayDoesNotCountADrainedSource`, `TestSlowBufferedResponseNeedsARenewalOrAConfirmedOutage`. Tests and script fail without the fix and pass with it.

**Cost.** With over `f` shards down and no leader, a read that needs a source to reach `f + 1` gets 503. A slow response of up to 10 MiB is reset
about 35 s after its gateway has lost both the nodes and the leader.

**Found later,** in the code, by the model tester `viewer`: the votes of unsynced owners, which may lack the tombstone, counted towards those `2f + 1`. They no longer do
(`TestVotesOfUnsyncedOwnersDoNotMakeSourcesCount`). It was not reproduced on processes. The fix also caused bugs 355 and 356.

**Rejected without a trial.** Requiring a leader's statement for every read without `2f + 1` votes. It would refuse all reads after a power failure from which
only half of the nodes return, and a leader that is cut off with the gateway makes that statement too.
