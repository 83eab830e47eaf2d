# Bug 5661: each failed addition delayed a 404 by another 60 s

- **Found by** a model tester, in the simulation. It was never released.
- **Schedule:** ten additions to one blob fail under different names, as the retries of an S3 copy have. The blob is deleted while a node is silent.
- **Effect:** the limits promise a 404 after 60 s, and it needed 60 s for each intent.
- **Cause:** every vote named the open intent with the latest expiry, which stays open during its settlement delay.
- **Fix:** a vote names a random one of the first 256, so the resolutions overlap.
- **Test:** `TestFailedAdditionsOfOneBlobAreCancelledConcurrently`.
