# Test of the admission in `gimbal-s3` (model-tested)

The fixes of bugs 521, 7720 to 7723 and 8220, on the real programs, with four cores. Most figures are from one run.

## Found

- [8460](../bugs/bug-8460-catalog-queue-loses-s3-throughput.md), [8461](../bugs/bug-8461-equals-signs-refuse-s3-deletions.md) and [8462](../bugs/bug-8462-tls-handshakes-keep-s3-overloaded.md), which are fixed.
- [8220](../bugs/bug-8220-retries-keep-s3-uploads-overloaded.md) with uploads of over 512 KiB. It stays open.
- The limit of bug 509. With 16,000 clients that retry reads on one core, 1 to 20 reads a second succeeded for 40 s, until the clients had used their 27 attempts.
  Over HTTPS, with bug 8462's fix, 20 to 140 a second succeeded for 50 s.

## Held

`check-s3load-ordinary-use` sends all from one address, with `GOMEMLIMIT=170MiB`:

- Half-closed pipelines of nine reads and writes, with and without TLS.
- Concurrent deletions of 1,000 keys with bodies of 2 MB, lists of 10,000 absent parts with checksums, and 72 forms.
- 4,000 abandoned requests. No truncated upload was stored, no reference stayed due, and 64 parallel uploads and downloads then succeeded.
- An upload and a half-closed download that take 15 s across a SIGTERM.

The edited tests only lost `ExpectFailure` or gained a real listener, so they are as strict. f799028f removed only the lines of its five bugs from the README, and nothing from the changelog.

## Not tried

- A real proxy in front, and the completion of 10,000 stored parts.
- By the code, a chunked upload, a copy and a completion count as small writes, so 14 slow ones fill an address's write window.
- A refused key check at an overloaded catalog may end a signed download.
- A listing at a silent PostgreSQL, and references that a departure during the store leaves without being due.
