# Leads that nobody has reproduced or refuted

Model testers named these after reading the code, or saw them once.

| Area | Lead |
|---|---|
| S3 | An unfenced old primary may serve stale reads. A replica that lags over 5 s, PgBouncer in transaction mode, or two failovers with `ANY 2` may defeat the fix of bug 175. |
| S3 | A download that fails midway does not wait for its send buffer (bug 230). DeleteObjects of 1,000 keys got 504 behind HAProxy in one run, before the last fix of bug 3028. |
| S3 | After a restore, anonymous reads of an owner without a working key are not checked (bug 178). |
| S3 | Reads that fill their pool may starve the renewal of leases (bug 3034). A token that is revoked during `statBlob` may make the restore check skip an object. DeleteObjects sends no keep-alive in its later rounds. |
| Control | `isIntact` counts nodes on old disks towards half of the witnesses. Below a quorum, `revoke` may return before the witnesses store it. A block that only old disks hold may be lost with them. |
| Control | A weight of 0 in a deferred epoch may leave the surplus unchanged. A renewal tries no second controller after refusing a certificate. |
| Node | One that restarts during a rebuild may count as healthy until its scan finds a gap. Three trials with 4,000 blobs did not show it. |
| Node | The retry of an unreadable pair syncs neither the directory nor a replaced file whose pairs had only read errors (bug 189). |
| Node | An independent history check found a deleted blob in one segment, 23 s after that node had returned on a copy made 6 s after the deletion. The run ended before the minutes that an erasure may take. |
| Write | Bug 215 with denials that are over 1 s late, or during a handover. A false denial beside a silent node may add 1 s to each small private upload. |
| Read | Bug 211 with a lying node. The fix of bug 517 has had no conclusive independent test. |
| Read | One run served expired blobs while two nodes' clocks were behind. A reshuffle had probably given them over `f` shards, but the run recorded no committees. |
| Read | Eight isolated 503s with at most `f` failed shards, on an overloaded host. Three followed the retirement of a writer key. |
| Read | The verification of a repeated `put` has foreground priority, and may slow cold reads. A slow node may keep reading after its cancellation, as in bug 3039. |
| Edge | nginx also closes an HTTP/2 connection after `keepalive_time` (1 hour), which may fail the queued requests of Chromium (bug 3029). |

These were reproduced, but the tester found no promise that they break.

| Area | Observation |
|---|---|
| Control | A gateway on an empty directory stores the committee of outdated owners, and forwards it. All 40 blobs of one run were readable after the remount. |
| Control | A revoked node that is no member answers `/readyz` with 200. `enroll recover` does not recreate the controllers' directories; `enroll controllers` does. |
| Control | After a fourth node is activated, `status` says that it takes at least four nodes until the next epoch. |
