# Bug 3041: `put` uploads a stored file again behind a TCP load balancer

- **Found by:** The model tester `intent`, with `intent-put-uploads-again-behind-balancer`.
- **Symptom:** Behind HAProxy in TCP mode, with disks of 5 MB/s, a repeated `put` sent 168 MB and took 62 s instead of 29 to 34 s.
- **Cause:** A regression of bug 3027's fix. The probes reach another gateway than the verification, so none confirms its arrival, and the client uploads after 20 s.
- **Why that fix stays:** Without it, a lost connection stalled the command for 8 s per MiB. This costs one upload.
- **Not built:** A new connection for each probe would not help with `leastconn`, which avoids the busy gateway. An informational response on the request's own connection would need every proxy to pass it on.
- **Expected failure:** `TestDeduplicationWaitsForAVerificationWhoseProbesReachAnotherGateway`.
- **How it ended:** A gateway that lacks a probed upload asks the other gateways, and an edge asks a gateway. So a probe finds it wherever it arrives. The client's expected failure mocked gateways that do not, and is gone. Test: `TestProbeFindsAnUploadAtAnotherGateway`.
