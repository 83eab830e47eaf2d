# Bug 352: the edge cuts off a large download at its last slice

**Found by** the model tester `viewer`, with `viewer-edge-last-slice-cut-off`. A regression of the fix of bug 504.

**Symptom.** At 80 Mbit/s from the nodes, 4 of 4 downloads of 25 MiB ended after 16 MiB.

**Cause.** A last slice of up to 10 MiB was a buffered read, refused after 0.8 s. nginx had sent its status, and aborted.

**Fix.** The edge marks every slice but the first with `X-Edge-Continuation`. Its first attempt keeps the 0.8 s, so that a paused or cut-off gateway is still left.
Instead of a refusal it gets the redirect to `@stream`, where it is streamed with a stream's timeout.

**Tests.** `TestContinuationOverASlowLinkIsRedirectedAndThenStreamed`, `TestEdgeMarksOnlyTheSlicesAfterTheFirstAsContinuations`.

**Cost.** In an outage, such a response is aborted after 11 s instead of 1 s. An edge with the configuration of 253fbd9 sends no mark, and has the bug until it is updated.
