# Bug 506: an isolated gateway delays the clients of healthy ones

**Found by** the model tester `read`, with `read-isolated-gateway-stalls-others`.

**Symptom.** At the healthy gateway, 330 of 4,348 reads waited over 0.5 s, and a stream stalled for 3.9 s.

**Cause.** The isolated gateway answered empty probes at once, which erased the penalty of each failed fill.

**Fix.** A fill that fails after its acknowledgement starts a backoff of 1 to 30 s that probes do not end. It does not apply while the nodes are about as slow, so
overload does not disable fills. A stream waits at most 3 s for a peer. A gateway whose last round reached fewer than `f + 1` shards refuses fills.

**Tests.** `TestPeerThatAnswersOnlyProbesDelaysFewReads`, `TestPeerThatAnswersOnlyProbesStallsAStreamBriefly`. Tests and script fail without the fix. With it, 8 of 5,347 reads waited.

**Cost.** A recovered gateway is skipped for up to 30 s. The fills that are in flight when a peer is cut off still wait.
