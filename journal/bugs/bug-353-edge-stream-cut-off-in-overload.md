# Bug 353: other clients' streams cut off running downloads at the edge

**Found by** the model tester `viewer`, with `viewer-edge-stream-cut-off-in-overload`. A regression of the fix of bug 503.

**Symptom.** When 50 downloads began on a link of 40 Mbit/s, 4 of 4 viewers of a cached video were cut off after 16 of 64 MiB.

**Cause.** Each slice was a new stream to the gateway, which refused it.

**Fix.** A continuation (bug 352) from a trusted proxy is a running stream: it is never refused for load, and its fetches yield to other reads.

**Test.** `TestStreamOverloadAdmitsOnlyTheContinuationsOfATrustedProxy`.

**Cost.** It needs `--trusted-proxy` and the new configuration of the edge. Behind a trusted proxy that passes the header on, a client can start streams in overload, at a stream's priority.
