# Which old programs run beside current ones

**Problem.** Branches for 40aec3d, 6a2f228 and 253fbd9 were spread over ten packages, and two bugs (308 and 4006) could not be fixed while they stayed.

**Decision.** Only 81d8f49 runs beside this version. Older data still opens: a stopped cluster is started with this version, and goes from format 1 or 2 straight to format 3.

| Removed | Replacement |
|---|---|
| Pulls and listings by bucket, and the store's bucket digests | Tries in every format, which 81d8f49 also answers in format 1 |
| Undated liveness claims | Every node of 81d8f49 reports a state and an expiry. |
| The client's `GET /v1/format` before a named or private write | The gateway's 409 `format_not_activated` |
| Reads without frames, and S3's second read of a copied range | Frames |
| Controllers that resume their log beside a member without seeds | Such a member is logged, and counts toward no majority. |
| Inferring the owner of a format 1 store from its pairs | Its signed acceptance, or `--adopt-data-dir` |

**What stays, and why.** A cluster of 81d8f49 can be in format 1, for example while a node is down, and its processes then behave as that format says.

- Writes in format 1 still use the legacy reference, and nodes still exchange the XOR digest of a partition.
- The first version of this change also removed the answer to bucket listings, the only ones that 81d8f49 sends in format 1. A drain onto the last node
  of 81d8f49, with 2,600 blobs, then had copied nothing after 60 s. With `bucket_listing.go` it took 5 s. That scans the partition for each pull, and keeps
  no state in the store. The rolling check passed without it, since an old node there could always pull from another.

**Refusals.** 40aec3d names no format, so its connections and heartbeats are refused with a message. Controllers before 81d8f49 report no seeds. Nodes and gateways
of 6a2f228 and 253fbd9 report format 2 like 81d8f49, and cannot be told from it; they are refused only once format 3 is active.
A new client cannot tell a gateway of 40aec3d before it writes, so the changelog orders clients last.

**Scripts whose mechanism is gone.** Those that mix 40aec3d or 253fbd9 with current processes, such as `operator-activation-with-paused-old-controller`,
`operator-activation-with-running-old-gateways` and `operator-rollback-refused-in-format-1`. `TestFormatIsActivatedOnlyAfterEveryProcessIsUpgraded`,
`TestProcessOfFormat1IsRefusedEvenInFormat1` and `gimbal-lab check --upgrade-from --rollback` hold their promises.
`operator-node-claims-other-nodes-disk` expects a store without an owner to open without `--adopt-data-dir`; `TestUnboundStoreIsBoundOnlyByTheNodeThatAdoptsIt` holds its promise.
