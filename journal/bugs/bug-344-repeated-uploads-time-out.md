# Bug 344: concurrent uploads of stored content timed out

- **Found by** the model tester `storage`, with `storage-repeated-uploads-time-out`: 129 of 200 got 503 on disks of 125 MB/s. A regression of the fix of bug 116.
- **Cause:** nothing bounded the verification calls. They shared each disk evenly, so all of them took over 10 s.
- **Fix:** a gateway has at most 32 MiB of verifications in flight per node, in FIFO order. For a queued call, the node's successful replies to the calls ahead of it
  are progress. A hung node sends none, so the wait ends. All 200 were stored in 29 s, and no read was refused.
- **Test:** `TestConcurrentVerificationsOnSlowDisksSucceed`. `TestVerificationsQueuedForHungNodesTimeOut` shows that the wait ends.
- **Cost:** each repeated upload still reads its pairs: the tester measured 7 s for the last release, which verified nothing.
- **Rejected:** reusing a recent verification. It would not help distinct blobs, and would miss damage since then.
- **Limit:** the bound is per gateway, so a disk must read 32 MiB per such gateway within 10 s.
