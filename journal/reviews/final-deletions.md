# Test of final deletions

A test of [bug 7300](../bugs/bug-7300-late-write-behind-a-proxy.md) and [bug 7301](../bugs/bug-7301-absence-counts-a-missed-upload.md), at caf5db1b. Cases that held ran once.

## Found

- [7630](../bugs/bug-7630-every-vote-lists-all-removals.md), fixed. [7631](../bugs/bug-7631-late-renewal-behind-a-proxy.md) and [7632](../bugs/bug-7632-retired-tombstone-delays-a-404.md), both open.
- With 3 of 7 nodes upgraded from d74b435e, 24 clients kept adding and deleting references of a private blob with over 256 removals. In two runs, 31 of 75 anonymous reads got 503.
  None did with 0 or 7 upgraded nodes, or with 8 clients. The old nodes send no recent digests, so neither group is a quorum. A fix would be code for older nodes only, so the limit now names the upgrade.
- A lead: of the seeds 731001 to 731200, `TestRandomFaultsWithLayouts/731135` reported a loss within the fault model, also at 1740bc73, before the fix of 7630. It did not repeat in every replay.
  One shard had missed the upload, one had the only tombstone of a failed deletion, and a third was rolled back. That is [bug 7790](../bugs/bug-7790-failed-deletion-erases-a-pair.md).

## Held

- The commands of both versions, `gimbal-s3` and plain HTTP requests, through nginx, HAProxy, an edge, and nginx before an edge. Renewals got no 428.
- That blob's 404 on upgraded nodes beside 32 writers, also with `f` nodes killed.
- `record-promises` with 22 faults and 32,663 requests, and the simulation's seeds 730001 to 730500.
- In the simulation, the 404 after a failed deletion of all references was final for a read, an addition, an extension, a publication and a certificate.
- By reading, the write-back merges through the checks of an index sync and refuses retired keys, so it can remove nothing that a sync would keep.
- The edited tests are as strict. The model's variant `NoWriteBack` replaces two removed ones, and its final rules now exempt no 404. It marks a new owner only if the source was marked, which was not compared with the code.

## Not tested

Full disks, a browser, lying nodes as real processes, the timing of a 404 across distant sites, and the fixes of bugs 7302 and 7303 beyond the random runs.
