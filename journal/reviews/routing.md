# Routing and prewarming, model-tested

A model that did not write them tested them on real processes of one shared machine. It found bugs 5700 to 5703, which are fixed. It only read the browser client.

| Tried | Result |
|---|---|
| `gimbal-s3 --route`: cycles of upload, read, range, ACL change and deletion, up to 35 MiB, while each of three gateways was paused and killed | None of 533 failed or was stale, without retries in the SDK. |
| Reads at every gateway after a private upload, a publication, and an upload after a deletion | All 720 saw the write. Only a deletion lags, as documented. |
| aws-cli on node links of 5 Mbit/s, and alternating between 4 and 1,000; rclone with 25 transfers at 10 | All files were correct, with one refusal. |
| `prewarm` with bad IDs and durations, too many bytes, a deletion, an expiry, a block, restarts, a paused gateway and leader changes | Held, apart from bug 5700. Within 12 s of a new leader, a dead gateway's share moves only after the command has returned with its warning. |
| An edge's identity and a prewarmed private blob | It gets that blob, which `prewarm` requires, and no other. A test and the manual now state that. |
| `--route` against gateways of 81d8f49, with one paused, and half upgraded | Correct, each within 0.6 s. |
| `X-Routed` from an anonymous client | No access to a private blob. By the code, it only skips fills. |
| A paused gateway behind HAProxy | No read failed, but those of the first 1.5 s took 15 s. |
| Reports of late nodes, with 32 nodes, beside a paused gateway and one of 81d8f49 | 8 reports; none of 3,923 reads failed or took over 40 ms. The gain was not measured. |

The tests of `client/router_test.go` cover both promises of the lab's removed router: the owner unless it is unreachable, and the bounded load.

## Refusals on starved cores

`--scale 0.3 --duration 20s` on 16 cores that other work also used, one run each, so these are no benchmarks:

| Scenario | Load average | Failed background reads | Their p99, ms |
|---|---|---|---|
| `gateways-routed` | about 100 | 0 | 91 |
| `gateways-routed` | about 120 | 0 | 570 |
| `gateways-routed` | over 200 | 33% | |
| `gateways` | 277 | 81%, and 72% without caches or faults | |

So the refusals need no routing. In the third run's access logs, gateways answered hits in under 1 ms while completed fetches fell from about 340 a second to nearly none, and
then recovered. The likely cause is that gateways have niceness -10 and nodes 0: in the first run, nodes waited 0.84 s for a core per second of CPU time, and gateways 0.30.
That wait was not sampled in a failing run.

The p99.9 of 102 against 73 ms in [client-routing.md](../design/client-routing.md) compares different reads, since the unrouted figure omits the slow gateway's clients. It was not traced further.
