# Test of the read memory's shares, hung spools and early refusals (model-tested)

The real programs ran at 819e5665 on a heavily loaded machine, so outcomes count and latencies are rough.

## Found

Each script ran once more after its fix, and the symptom was gone.

| Bug | Find | Comparison |
|---|---|---|
| [8247](../bugs/bug-8247-small-uploads-starve-larger.md) | Beside 14 clients that upload 250 KB, a paced upload of 1 MB had no response in 60 s, in both runs. | 4 to 7 s before the fix of 8241, and 9 to 11 s now |
| [8245](../bugs/bug-8245-few-addresses-take-read-memory.md) | Two addresses made a gateway refuse all streams, and three all misses, in both runs. | Three addresses in one IPv6 /64 refused nothing. |
| [8246](../bugs/bug-8246-early-refusal-resets-closing-client.md) | With `Connection: close` or `Expect`, 20 of 20 early refusals were resets. | Keep-alive requests and `gimbal-s3` delivered them. |
| [7733](../bugs/bug-7733-wrong-clock-skips-prewarm.md) | Under a leader of d74b435e, a gateway passed its own wrong clock to an edge, which skipped a prewarm. | d74b435e alone loaded it. |

## Held

- **7724.** One address paused 7,000 reads of 1,000 blobs that exceed the cache, or 900 distinct streams. Another address was served.
- **7732.** With `pwrite64`, `pread64`, `fallocate`, `statfs` or `unlinkat` hung, uploads that needed the call got 503 after 10 s, and the others 201. All succeeded afterwards. With `fsync` hung too, the gateway followed two rotations and a takedown.
- **8242.** A refusal arrived over TLS. A request behind the discarded body did not run. Half-closed uploads got 201 on an idle gateway. A refused client that kept sending delayed a shutdown by 30 s, the recorded cost.
- **8241.** After the fix of 8247, 14 uploads of 1 KB beside uploads of 100 MB took at most 1 s.
- **7733.** With every process upgraded, a clock that was 2 hours off at the leader, the gateway or the edge lost no prewarm. While one of them runs d74b435e, the old bug remains.
- **8332 and 8080.** Their scripts pass, that of 8332 with a whole upgrade from d74b435e.
- **8333.** A node that had no quorum for 160 s erased 524 pairs within 10 s of its peers' return.
- **8331, 8081 and the shared budget** were only read, without a find.

The replaced tests of 7724, 7732, 7733 and 8080 are as strict as the old ones, with one gap: that of 7733 sets the leader's clock itself, so it does not show that a heartbeat delivers it.

## Not shown

- 8240: its script passed, but the uploads were hardly paced in that run.
- 8333: whether many partitions without a quorum delay the erasures in the others. No run reached that state.
- A correction of the leader's clock, or a new leader with another clock, moves the end of a running prewarm (by reading).
- Whether refused clients that keep sending can fill the limit of connections, since each is busy for up to 30 s.
