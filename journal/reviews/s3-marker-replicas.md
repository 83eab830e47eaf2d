# The replicas of S3 markers, and the listing without a quorum

A model tested the fixes of bugs [8561](../bugs/bug-8561-s3-failed-partition-stops-public-uploads.md) and [8562](../bugs/bug-8562-s3-failed-partition-stops-an-idle-catalog.md) on the real programs. A proxy before the gateway dropped the requests for chosen replicas.

## Found

- [Bug 8730](../bugs/bug-8730-s3-previous-release-ends-one-replica.md), which is fixed.
- The fix of 8561 changed a marker's blob ID, so it and 8ba071f7 miss each other's tombstones. After a publication and a crash within 10 s, the other build accepted an earlier snapshot in every run, and its withdrawal left the content public.
  Current catalogs pass in both directions. This is not fixed: no release has markers, and a lookup of the former ID would depend on one partition again. `finish-restore` avoids it.

## Held

| Script | Case | Result |
|---|---|---|
| `verify-markers-snapshots` | One replica's deletion and one's lookup are dropped, in all 9 pairs. An instance crashes with one replica's deletion delivered, or none. | Every snapshot was refused, and every current catalog withdrew. |
| `verify-markers-mixed-instances` | One instance of d74b435e and two new ones share PostgreSQL for 70 s, with crashes, pauses and dropped replicas. | In two runs, 2,209 and 1,990 blobs had their acknowledged visibility, and no instance was refused. A dump was refused until `finish-restore`, and the replaced catalog afterwards. |
| `verify-markers-idle-snapshots` | 12 snapshots and 4 current catalogs outlast the retention, and 4 of 12 nodes are down. | No snapshot acknowledged a withdrawal, and the three current catalogs that served did. `prune` failed on both kinds. |
| `verify-markers-upload-time` | `GET /v1/references?quorum=false` | 401 without a valid token, 403 for all but a service token, and 400 for `quorum=0`. |

`prune`, `finish-restore` and backups decide their changes from listings with a quorum. `prune` and scheduled backups first check the catalog, which for an idle one lists without a quorum. That asks every owner too, so it differs only during an outage.

`TestCheckEndsWhileTheCatalogReplacesEachMarker` is as strict as before. It failed 20 of 20 runs without the fix of bug 8422, and as many with a check that ignores the marker.

## Leads, from the code

- A grant waits for each checkpoint's tombstone in the outbox. If that one partition fails between the checkpoint's lookup and its deletion, all grants wait for it.
- A catalog that crashed before it ended its marker names the next one. A snapshot that is served instead, and adds one grant, ends only the earlier marker, so the former catalog may pass until the next marker or checkpoint ends.
- `prune` could pass an idle snapshot if a lying node hides its grant during an outage that ends before `prune`'s own listing.
