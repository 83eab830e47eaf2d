# Bug 7631: behind a proxy, a late renewal outlives a later deletion (open)

- **Found by** a tester of [bug 7300](bug-7300-late-write-behind-a-proxy.md), with `retest-deletion-late-renewal`. It is [bug 139](bug-139-abandoned-renewal.md) for a client without `X-Reservation`.
- **Symptom.** An upload without a `ttl` times out. Its client deletes the reference, and stores it for 8 s. The proxy then delivers the first upload, and the blob never expires.
- **Cause.** `Target.AllowsUnnamedRenewal` also covers a generation that began after the deletion.
- **Remedy, not built.** Without that exemption, a proxied renewal gets 428 in every later era, so the blobs of a script that ignores it expire.
  Limiting the 428 to references that were deleted needs a mark in the rank: today the first renewal of an era and an upload after a deletion get the same one. That was only reasoned.
- **Test.** `TestLateRenewalBehindAProxyDoesNotChangeALaterGeneration` is an expected failure.
