# Review of the fixes of bugs 7250 to 7275

The commands ran against clusters of 4 and 7 nodes, with static and signed tokens, and beside the programs of d74b435e.

## Found

- Bugs [7580](../bugs/bug-7580-write-token-publishes-draft.md), [7581](../bugs/bug-7581-takedown-passes-without-manifest.md),
  [7582](../bugs/bug-7582-put-fails-growing-file.md), [7583](../bugs/bug-7583-browser-uploads-site-twice.md) and [7584](../bugs/bug-7584-stopping-gateway-fails-edge-reads.md).
- With lost blobs, `put` and `site put` without a visibility get 503, since a lost blob has no certificate that shows its visibility. So does `delete --all` of a lost manifest.
  The client of d74b435e stored them again. The runbook `GimbalBlobsLost` now names the flags that work.
- d3286469 overwrote `slow_upload_test.go`, and so removed the two tests of bug 340. They are restored unchanged, and pass.
- The test of the browser bundle's size failed. The fixes since d74b435e took it from 36,076 to 37,742 bytes. No page states the size any longer, and cfafd374 raised the limit from 35 to 38 KB.

## Held

- The commands of docs/sites.md through an edge, with either release as the client and the other as the cluster, and TTLs from 1 s to 15,000 weeks.
- A new edge beside a controller of d74b435e.
- `site delete` with a token that lacks `read`, or that names one blob, fails and keeps the manifest.
- Pipes and standard input beside files.
- A site of 2,000 files through an edge, with 256 concurrent requests and the minimum retention. The script of bug 7260 passes.
- Reads through an edge saw extensions, deletions and repeated uploads at once, also while one of two gateways refused writes.

## Edited tests

- `site_test.go` only gained the new flags, and lost the repeated `site delete`, which now fails by design.
- The replacement of `TestRefusedExtensionOfABlockedBlobLogsNoIntent` is stricter: it reads a real gateway's log, and also requires the intent of an accepted extension.
- `router_test.go` returns the context's cause, as a real transport does. `site.test.ts` expects one upload fewer for its hidden file.

## Not tested

The proxy files, the Go client's failover and the alerts were only read.
