# Bug 7631: behind a proxy, a late renewal outlived a later deletion

- **Found by** a tester of [bug 7300](bug-7300-late-write-behind-a-proxy.md), with `retest-deletion-late-renewal`. It is [bug 139](bug-139-abandoned-renewal.md) for a client without `X-Reservation`.
- **Symptom.** An upload without a `ttl` times out. Its client deletes the reference, and stores it for 8 s. The proxy then delivers the first upload, and the blob never expires.
- **Cause.** `Target.AllowsUnnamedRenewal` also covered a generation that began after the deletion. No rank told that from the first renewal of an era.
- **Fix.** A reference that is stored with an expiry after a deletion starts 48 ranks above its era's base, and stays there in later eras. A proxied renewal of such a record gets 428 (`blob/recreation.go`).
  A record without an expiry needs no mark, since no renewal changes it.
- **Tests.** `TestLateRenewalBehindAProxyDoesNotChangeALaterGeneration`, `TestProxiedRenewalInALaterEraNeedsItsReservationOnlyAfterADeletion`.
  Two tests required the old behaviour. One renewed without a reservation after a deletion, which is the late request's bytes; it now does so before, and with one after. The other named the generation of such an upload.
- **Cost.** Behind a proxy, the renewals of those references take a second request, like the upload that created them. So do those of a reference that reaches the mark by about 15 failed deletions in one era.
  A gateway of d74b435e sets no mark, so the fix covers the uploads of upgraded gateways.

| Rejected by reasoning | Why |
|---|---|
| 428 for every proxied renewal in a later era | The blobs of a daily script that ignores 428 would expire. |
| A mark just above the ranks of renewals | A publication or one failed deletion would set it, and many stored references would have it already. |
| A flag in the record | It changes the signed encoding, and so needs a new format. |
