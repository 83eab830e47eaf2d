# Bug 8774: a lightly loaded gateway calls an outage of silent nodes an overload (open)

- **Found by** a tester of [bug 8338](bug-8338-outage-is-called-an-overload.md), at b582b2d4, with `verify-last-silent-outage-code`.
- **Symptom.** Three of four nodes are paused, and eight blobs of 7 bytes are each read twice a second. 54 of 480 reads get the code `overloaded` instead of `unavailable`. With three blobs, none does.
- **Cause.** From the code, not traced: the fetches that wait for the silent nodes fill the admission window, and the limiter refuses the next ones.
- **Not tried.** Answering `unavailable` for a refusal while too few shards of the blob's partition answer probes.
- **Expected failure.** `TestLightlyLoadedGatewayCallsASilentOutageUnavailable`.
