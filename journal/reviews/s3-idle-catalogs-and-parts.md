# Idle S3 catalogs and the parts of ended uploads

A test of the fixes of bugs [8370](../bugs/bug-8370-s3-snapshot-outlasts-its-marker.md) and [8371](../bugs/bug-8371-s3-replaced-part-survives-purge.md) on the programs, with SQLite and PostgreSQL. Neither fix changed an existing test.

## Found

- [Bug 8540](../bugs/bug-8540-s3-late-part-survives-its-abort.md): a part survived its abort if its client had left. It is fixed.
- An idle catalog of d74b435e that lacks a live grant is refused after the upgrade, also by `prune`, although it has taken later writes. `finish-restore` makes it serve. The same catalog is accepted if its last write is recent. The changelog now has that step.
- Three idle catalogs started beside a failed partition and refused all 24 private uploads, each within 52 s. Three that had not been idle accepted 15 of 24. Reads succeeded, and so did all writes once the nodes were back. The missing grant may be in that partition, so this is a cost of the fix.

## Held

The clusters of the first two rows had a retention of 2 minutes.

| Script | Case | Result |
|---|---|---|
| `check-s3late-idle-catalogs` | Instances were killed, paused, serving or of d74b435e for a retention. Then up to four published, withdrew and deleted at once, also after `prune`. | No write failed, and no catalog that named all its grants was refused. |
| `check-s3late-idle-postgres-faults` | An idle catalog starts without its replica, and then on the promoted replica. A snapshot lacks a grant. | Reads succeeded. Of six withdrawals after the promotion, one instance's first got 503. The snapshot was refused. |
| `check-s3late-multipart-races` | 40 uploads for each catalog share, replace and copy parts, which race completions and aborts. | Every completed object kept its content after a purge. Part references remained only beside an instance of d74b435e, as recorded. |
| `check-s3late-slow-clients` | With `GOMAXPROCS=1`: 200 slow uploads of 2 MB, and 150 stalled or closed TLS handshakes. | All uploads and reads got 200. |

The fixes of bugs 8420 to 8423, the queue of catalog lookups and the count of XML attributes were only read.

## Not tried

The listing of a large cluster, for which writes wait without a timeout, and a catalog that is idle during a restore or an import of the cluster.
