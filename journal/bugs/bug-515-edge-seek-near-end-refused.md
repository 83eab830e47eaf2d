# Bug 515: A seek into the last 10 MiB got 503 on an idle cluster with slow links

- **Found by:** The model tester `seek`, with `seek-near-end-refused-when-idle`. A regression of the fix of bug 514.
- **Symptom:** On node links of 10 Mbit/s, a read of a 15 MiB blob from 6 MiB got 503 in 4 of 4 runs.
- **Cause:** The gateway got the client's range instead of a large slice, so it had to fetch all 9 MiB within 0.8 s.
- **Fix:** The edge adds `X-Edge-Seek`, with which a gateway streams any range of a blob above 10 MiB. An older gateway ignores the header.
- **Rejected:** `X-Edge-Continuation`, which skips admission and allows 10 s before the status line.
- **Test:** `TestSeekOverASlowLinkIsStreamedOnlyInALargeBlob`, `TestEdgeMarksOnlyASeekForStreaming`.
- **Cost:** Such a seek is a stream even if few bytes remain: it takes a redirect, has a stream's priority, and is aborted if the cluster fails midway.
