# Bug 346: uploads that full nodes refused were resent for 100 s

- **Found by** the model tester `storage`, with `storage-refused-uploads-outlast-timeout`: 503 after 128 to 130 s. A regression of the fixes of bugs 303 to 306.
- **Cause:** refused bytes were progress for four rounds, and each retry's wait for encoding memory suspended the deadline.
- **Fix:** a node is refusing once two transfers have failed 10 s apart with no group stored in between. While refusing nodes lack more than `f` shards, their bytes
  are no progress, and the deadline is suspended only for a transfer to another node. The 503 came after 33 to 52 s.
- **Test:** `TestRefusedUploadDoesNotWaitForMemoryForEachRetry`. `TestRefusalsDoNotEndAnUploadThatOtherNodesReceive` guards the transfers that progress.
- **Cost:** still later than the 11 to 33 s that the tester measured for the last release, which counted the gateway's queue as a stall.
- **Rejected:** discounting a node after its first refusal. A brief failure and a long queue would bring bug 305 back.
