# Journal

Why Gimbal is built as it is: each entry has the problem, the options tried with their numbers, and the choice. Entries describe the
code of their time. [bugs/](bugs) has one file per bug, by the numbers of the [known issues](../README.md#known-issues).

## Design

- [The list of admins](design/admins.md)
- [Admission and coalescing](design/admission.md)
- [One decision for each read](design/audience-scopes.md)
- [One pacer for handover and repair](design/background-pacing.md)
- [Pacing by idle cores and remaining bytes](design/pacing-by-idle-share.md)
- [Sharing links between reads and handover](design/bandwidth.md)
- [The gateway's cache](design/cache.md)
- [The CPU time of a fill](design/cheap-fills.md)
- [Checking the promises on real processes](design/check.md)
- [Making the fault check reach stale records and stale policies](design/check-stale-state.md)
- [Routing in the clients](design/client-routing.md)
- [Clients: verification at the speed of curl](design/clients.md)
- [The components of a term](design/controller-components.md)
- [Recovering a controller that cannot trust its disk](design/controller-recovery.md)
- [Copies before fills](design/copies-before-fills.md)
- [The first second of a launch on limited gateway links](design/delegated-misses.md)
- [The disk cache](design/disk-cache.md)
- [Sharing a disk between reads and a handover](design/disk-scheduler.md)
- [An edge, when all gateways are slow](design/edge-shared-delays.md)
- [The nginx edge: exact expiry, and a fetch that follows the viewer](design/edge.md)
- [The start of an epoch on busy cores](design/epoch-start.md)
- [Expected failures that can fail](design/expected-failures.md)
- [Fairness when a gateway's cores and memory are the limit](design/fairness.md)
- [When a fill pays](design/fills.md)
- [Flows, and the limit on a dominant client's cores](design/flows.md)
- [The activation of format 3](design/format-3.md)
- [Fitting a full node's handover into the hour](design/full-node-rotation.md)
- [Generations after a failed deletion](design/generations.md)
- [Ten times Vanterra's size](design/growth.md)
- [Streaming a handover, and filling the links](design/handover-streams.md)
- [Making a rotation invisible to reads](design/handover.md)
- [One health verdict](design/health.md)
- [The gateway's HTTP server](design/http-server.md)
- [What an idle node costs](design/idle-node.md)
- [Syncing indexes and collecting without reading them whole](design/index-sync.md)
- [Scenarios for repair, handover, aging and uploads](design/lab-scenarios.md)
- [The lab's links and load generator](design/lab.md)
- [Launches of large blobs](design/large-launches.md)
- [Multipart and large uploads](design/large-uploads.md)
- [Lasting whole copies](design/lasting-copies.md)
- [The lean layout](design/lean-layout.md)
- [Process directories, enrollment and the local cluster](design/local-cluster.md)
- [Format activation, the policy and discovery](design/membership.md)
- [Which old programs run beside current ones](design/old-programs.md)
- [One writer for the store, and `gimbal import`](design/one-writer-store.md)
- [A process that is short of cores or link](design/overload.md)
- [Doubling the partitions of a running cluster](design/partition-doubling.md)
- [The planner](design/planner.md)
- [One age for the policy](design/policy-age.md)
- [Rare failures, and the limits that remain](design/rare-failures.md)
- [The cost of a read](design/read-cost.md)
- [CPU time of a routed read](design/read-cpu-fleet.md)
- [CPU time of a cold read](design/read-cpu.md)
- [One deadline, fair admission and paced streams](design/read-path.md)
- [The read policy](design/read-policy.md)
- [The reconciler](design/reconciler.md)
- [TLS records outside crypto/tls](design/record-layer.md)
- [References](design/references.md)
- [The revocation feed](design/revocation-feed.md)
- [Revoking certificates](design/revocation.md)
- [Unattended rotation](design/rotation.md)
- [Admission in `gimbal-s3`](design/s3-admission.md)
- [S3: retention references and single-use grants](design/s3-grants.md)
- [Proving that an S3 catalog is the current one](design/s3-current-catalog.md)
- [Why an S3 deletion waits for two writes to the cluster](design/s3-deletion-cost.md)
- [Cold S3 reads](design/s3-reads.md)
- [Restoring, pruning and backing up the S3 catalog](design/s3-restore.md)
- [Retried and late S3 writes](design/s3-retries.md)
- [S3 behind browsers and caches](design/s3-web.md)
- [The S3 front end](design/s3.md)
- [Two defaults that were unsafe](design/safe-defaults.md)
- [The default shard count](design/shard-count.md)
- [Shard layout and the coding kernel](design/shard-layout.md)
- [Gateways report late nodes to each other](design/shared-suspicion.md)
- [Signed tokens](design/signed-tokens.md)
- [The seeded simulation](design/simulation.md)
- [Sites](design/sites.md)
- [Returning the space of released and deleted pairs](design/space-reclamation.md)
- [When a source loses its pairs](design/stalled-sources.md)
- [Recognising the wrong disk](design/store-identity.md)
- [The node's store](design/store.md)
- [The tombstone floor](design/tombstone-floor.md)
- [Disks from before a loss or a restore](design/loss-history.md)
- [An unreadable pair in a drain](design/unreadable-pair-in-a-drain.md)
- [The cost of an upload](design/upload-batching.md)
- [Sending an upload](design/upload.md)
- [Uploads beside reads](design/uploads-beside-reads.md)
- [The verifying edge](design/verifying-edge.md)
- [Whole copies](design/whole-copies.md)
- [Credit on paths with jitter](design/write-credit.md)
- [Write intents](design/write-intents.md)

## Benchmarks

- [The baseline](benchmarks/baseline.md)
- [Benchmarks of d074020](benchmarks/benchmarks-d074020.md)
- [A launch on busy cores](benchmarks/busy-cores.md)
- [What the bug fixes cost together](benchmarks/cost-of-fixes.md)
- [What the fixes of losses and leaks cost the main job](benchmarks/cost-of-loss-and-leak-fixes.md)
- [The edge's targets](benchmarks/edge-targets.md)
- [Benchmarks of the first version](benchmarks/first-benchmarks.md)
- [Where the time of the full fleet goes](benchmarks/fleet-breakdown.md)
- [Format 3 and the edge, beside 81d8f49](benchmarks/format-3-and-edge.md)
- [The fourth benchmarks](benchmarks/fourth-benchmarks.md)
- [A lab with finite gateways, slow clients and a real disk](benchmarks/lab-method.md)
- [The first second of a launch](benchmarks/launch.md)
- [The main job at its limits](benchmarks/main-job-at-its-limits.md)
- [The fifth benchmarks](benchmarks/fifth-benchmarks.md)
- [The launch's tail after the background pacer](benchmarks/pacer-target.md)
- [1,000 nodes and 80,000 reads a second](benchmarks/scale.md)
- [Benchmarks after the read path's redesign](benchmarks/second-benchmarks.md)
- [Benchmarks before deferral held requests back](benchmarks/third-benchmarks.md)
- [Where the missed upload targets spend their time, at ae5a767f](benchmarks/upload-floors.md)
- [Uploads, sites, the edge and an aged index at 310cdd06](benchmarks/uploads-sites-and-age.md)

## Reviews

- [Admins, format 3 and the default visibility (model-tested)](reviews/admins-and-format-3.md)
- [Pacing and slow sources (model-tested)](reviews/background-pacing.md)
- [Review of the changed tests](reviews/changed-tests-review.md)
- [Review of cheap fills, shared delays and tickets](reviews/cheap-fills.md)
- [Test of the audiences' scopes (model-tested)](reviews/audience-scopes.md)
- [Commit hashes in this journal](reviews/commit-hashes.md)
- [Leads in the control plane that got no bug number](reviews/control-leads.md)
- [Leads in the storage nodes, and the checkers' exemptions](reviews/core-leads.md)
- [The core under power losses, packet faults and slow links (model-tested)](reviews/core-under-faults.md)
- [The disk cache, model-tested](reviews/disk-cache.md)
- [The edge, model-tested](reviews/edge.md)
- [Erasure of deleted content (model-tested)](reviews/erasure.md)
- [Test of final deletions](reviews/final-deletions.md)
- [Independent check of the promises](reviews/independent-check.md)
- [Review of large uploads, write credit and small S3 downloads](reviews/large-uploads.md)
- [Review of lasting whole copies (model-tested)](reviews/lasting-copies.md)
- [Review: lean as the default layout](reviews/lean-default.md)
- [Review of the lean layout (model-tested)](reviews/lean-layout.md)
- [Leased fills, cache aging, pacing and long outages](reviews/leased-fills-and-long-outages.md)
- [What the code assumes of its libraries](reviews/library-assumptions.md)
- [Review of the rules for losses and restores](reviews/loss-history.md)
- [Two suspected faults of a node](reviews/node-leads.md)
- [The one-writer store and `gimbal import` (model-tested)](reviews/one-writer-store.md)
- [Test of the operator's tools, and of five late fixes (model-tested)](reviews/operator-tools.md)
- [Test of the client's read limit, delayed refusals, the policy's age and commits during planning](reviews/overload-and-policy-age.md)
- [Test of the pacing by idle cores (model-tested)](reviews/pacing.md)
- [Checking references, health and upgrades](reviews/reference-check.md)
- [The reproductions after the redesign](reviews/reproductions.md)
- [The revocation feed (model-tested)](reviews/revocation-feed.md)
- [Review of the routing client, delegated misses and early tickets](reviews/routed-reads-and-delegation.md)
- [Test of the proxy files, S3's retries and the browser's routing (model-tested)](reviews/proxies-and-s3-retries.md)
- [Routing and prewarming, model-tested](reviews/routing.md)
- [Test of hidden public writes, policies and S3's moves (model-tested)](reviews/hidden-writes-and-s3-moves.md)
- [Test of the S3 catalog's upkeep (model-tested)](reviews/s3-catalog-upkeep.md)
- [Test of the admission in `gimbal-s3` (model-tested)](reviews/s3-admission.md)
- [Test of several S3 instances under faults (model-tested)](reviews/s3-instances-under-faults.md)
- [S3 leads that were not bugs](reviews/s3-leads.md)
- [The S3 restore, prune, backup and migration (model-tested)](reviews/s3-restore.md)
- [Test of S3's retries, clocks and retained content (model-tested)](reviews/s3-retries.md)
- [S3's write paths and HTTP layer (model-tested)](reviews/s3-writes.md)
- [Test of the read memory's shares, hung spools and early refusals (model-tested)](reviews/gateway-shares-and-refusals.md)
- [Signed tokens, takedown per owner and accounting (model-tested)](reviews/signed-tokens.md)
- [Review of sites](reviews/sites.md)
- [Test of stalled sources, full disks and long leases](reviews/stalled-sources-and-long-leases.md)
- [Three suspected faults of the store](reviews/store-leads.md)
- [A test of the lifted limits](reviews/test-growth.md)
- [Third test of the tombstone floor (model-tested)](reviews/tombstone-floor-archives.md)
- [Test of the tombstone floor's code (model-tested)](reviews/tombstone-floor-code.md)
- [Second test of the tombstone floor (model-tested)](reviews/tombstone-floor-loss.md)
- [Review of the tombstone floor's design (model-tested)](reviews/tombstone-floor.md)
- [Test of the policy's age](reviews/policy-age.md)
- [Review of the bugs that were argued to be unavoidable](reviews/unavoidable-bugs.md)
- [Clients, sites and edges: bugs 7250 to 7275](reviews/clients-sites-and-edges.md)
- [The manifest marker, older segments and takedowns](reviews/manifest-marker-and-takedowns.md)
- [Test of the order across a loss, and of confirmed erasures (model-tested)](reviews/loss-order-and-erasure.md)
- [Test of the changes for the cost of a read and for overload (model-tested)](reviews/read-path-speed.md)
- [Test of the erasure in lost+found, the confirmed 409 and the upgrade (model-tested)](reviews/set-aside-erasure-and-conflicts.md)
- [Test of S3's markers, read lease and pending writes (model-tested)](reviews/s3-markers-and-leases.md)
- [Leads that nobody has reproduced or refuted](reviews/untested-leads.md)
- [The upgrade from d74b435e under load (model-tested)](reviews/upgrade-under-load.md)
- [Upload batching (model-tested)](reviews/upload-batching.md)
- [Refused uploads, the shared index sync and single grants (model-tested)](reviews/upload-refusals.md)
- [Review of write intents (model-tested)](reviews/write-intents.md)
- [Follow-up of the design review of d74b435e](reviews/design-review-follow-up.md)
- [The upload pacer](reviews/upload-pacer.md)
- [Late requests, tickets and early refusals (model-tested)](reviews/late-requests.md)
- [Padded syncs, closed clients and the client's refusals (model-tested)](reviews/padded-syncs-and-client-refusals.md)
- [The controller's fixes, late sources and readiness (model-tested)](reviews/controller-fixes.md)
- [The proxy files and the answers of the commands (model-tested)](reviews/proxy-files-and-commands.md)
- [The browser's failover, manifest loads and the decoder's limit (model-tested)](reviews/browser-failover-and-manifest-loads.md)
- [Idle S3 catalogs and the parts of ended uploads (model-tested)](reviews/s3-idle-catalogs-and-parts.md)
- [S3's former primaries, late writes and parallel tools (model-tested)](reviews/s3-former-primaries-and-late-writes.md)
- [The last fixes, and a last record of requests (model-tested)](reviews/last-fixes.md)
- [The core under faults, and under the race detector (model-tested)](reviews/core-under-faults-and-race-detector.md)
- [S3 behind a pooler and with wrong clocks, and slow deletions behind nginx (model-tested)](reviews/poolers-clocks-and-slow-deletions.md)
- [The operator's recovery tools, and the upgrade with a rollback (model-tested)](reviews/operator-recovery-and-rollback.md)
- [Erasures in lost+found, an edge's pings, deferred builds and readiness (model-tested)](reviews/lost-found-pings-and-readiness.md)
- [The replicas of S3 markers, and the listing without a quorum (model-tested)](reviews/s3-marker-replicas.md)
- [The fixes for S3 during a loss, behind a pooler and with wrong clocks (model-tested)](reviews/s3-losses-poolers-and-clocks-fixes.md)
- [A damaged stored state, imports and streams of changes (model-tested)](reviews/stored-state-imports-and-change-streams.md)
- [The fixes of imports, streams of calls, the S3 gauge and migrations (model-tested)](reviews/fixes-of-imports-streams-and-migrations.md)
- [The final check of the fixes (model-tested)](reviews/final-check-of-the-fixes.md)
