# Bug 8520: the first read of a small site got 503 through an edge at 200 ms

- **Found by** a tester of [bug 8341](bug-8341-site-read-waits-for-its-manifest.md), at 9278464c, with `check-hangs-first-site-reads`.
- **Symptom.** In a healthy cluster, first reads of sites of 10 and 3,000 files got 503, and succeeded when repeated.
- **Cause.** The manifest's check, its first stripe, its other stripes and the file took a round trip each. Since that fix, all four share 0.8 s.
- **Fix.** The check of an uncached manifest fetches its first stripe, as a read by ID does.
- **Test.** `TestFirstReadOfASiteFetchesItsManifestWithTheCheck`.
- **Cost.** None measured. Beyond about 260 ms, a manifest of several stripes still costs one 503, instead of a status after 1.2 s.

Refusals among 16 first reads, and the slowest status:

| Round trip | 72f25335, before bug 8341's fix | 9278464c | With this fix |
|---|---|---|---|
| 100 ms | 0, 0.48 s | 0, 0.49 s | Not run |
| 200 ms | 0, 0.88 s | 10, 0.81 s | 0, 0.65 s |
| 250 ms | 0, 1.06 s | 10, 0.81 s | 0, 0.79 s |
| 300 ms | 2, 1.24 s | 16, 0.81 s | 10, 0.80 s |
