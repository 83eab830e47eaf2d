# Bug 223: one token reserved the whole spool

- **Found by** the model tester `write`, with `write-revoked-token-holds-spool`: two idle uploads of a revoked token had every other upload refused.
- **Cause:** `Content-Length` was preallocated without a share per owner, and the token was checked only before the body and before signing.
- **Fix:** an owner's uploads take no more than they leave free, chunked ones included. A single larger upload is accepted without a preallocation.
  Each read of the body checks the token.
- **Test:** `TestStalledUploadsOfOneOwnerLeaveSpoolSpaceForOthers`, `TestRevocationEndsAnUploadDuringItsBody`.
- **Cost:** one owner's concurrent uploads get half of the free space. One `statfs` per stripe that has no reservation.
- **Limit:** a valid token can still fill a spool that is smaller than `--max-blob-size`, by sending that many bytes.
