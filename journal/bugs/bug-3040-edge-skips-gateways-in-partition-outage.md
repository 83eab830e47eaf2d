# Bug 3040: The edge skipped healthy gateways when partition 0 was down

- **Found by:** The model tester `intent`, with `intent-edge-skips-gateways-in-partition-outage`.
- **Symptom:** 48 of 455 reads of an intact partition got 503 through the edge, and none at the gateways.
- **Cause:** A regression of bug 3026's fix. Every gateway answered the retried slices with 502, which nginx counted towards `max_fails` of the upstream that all reads share.
- **Fix:** Such a retry gets 403, which nginx does not count, and has up to six attempts. A first fix used `gimbal_each`, and caused bug 3048.
- **Rejected, by reasoning:** Answering 502 only while a controller reports the shards as up. It needs 12 s to notice, and the slices fail after 10 s.
- **Test:** `TestEdgeSkipsNoGatewayForTheFailedRetriesOfSlices`.
- **Cost:** The gateways' logs and metrics show those refusals as 403.
- **Later:** That routing caused bug 3048, whose fix replaced it with a status that nginx does not count. Without a controller, the symptom remains as bug 3053.
