# Bug 163: an owner with a failed disk confirms a release

- **Found by** the model tester `segment`, with `segment-failed-disk-confirms-release`.
- **Symptom.** The new owners' disks died after the copy, and the sources still deleted their pairs.
- **Cause.** The confirmation came from the cached index, and a sync without changes does no I/O.
- **Fix.** The owner confirms only if a probe of its disk at most 1 s ago has shown no failure. A full disk still confirms, and its
  error is now replaced by that of each later probe, every 2 s, so that it cannot hide a failure.
- **Test.** TestOwnerWithAFailedDiskConfirmsNoPair.
- **Cost.** Up to one more synced write of 8 KiB per second during a release. A source stays `draining` until such an owner recovers or is evicted.
