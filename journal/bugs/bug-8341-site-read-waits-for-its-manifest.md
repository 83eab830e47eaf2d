# Bug 8341: a site's read waited 10 s for its manifest

- **Found by** a tester, at d74b435e, as a row of `docs/limits.md` that contradicts promise 3.
- **Symptom.** A read waited up to 10 s in the queue for a manifest, and without a bound for a load of its own.
- **Cause.** The load ran in the request that had missed the cache. A refusal would have cancelled it, so no manifest that needs over 0.8 s could ever have loaded. [Bug 6084](bug-6084-site-read-adds-timeouts.md) therefore excluded it from the deadline.
- **Fix.** The cache runs the load, which continues for the retry. The manifest's check, the wait for it and the file's read share one deadline.
  A load that has not started ends with its last reader, so the budgets of the loads also bound the background work.
- **Cost.** The first reads of a site get 503 if those three steps take over 0.8 s: by calculation, above about 100,000 files, or beyond a round trip of 250 ms between edge and gateway.
  The 503 of a site has a `Refresh` header, so that a browser repeats its navigation.
- **Tests.** `TestSlowManifestDelaysNoStatusBeyondOneSecond`, `TestOnlyAStartedLoadOutlastsItsCallerUntilClose`.
- **On the programs.** Eight manifests of 250,000 files, with 128 MiB of `--read-memory` (`hangs-large-manifests-delay-reads`): the slowest status took 0.81 s, every site was served within seven attempts, and the gateway's peak memory was 471 MiB.
  `stress-manifest-content-type-exhausts-memory` now repeats its read of a 64 MiB manifest after a 503, and passes with 388 MiB.
