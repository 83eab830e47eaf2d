# Bug 6201: short background requests keep the long ones at 4 MiB on a slow disk

- **Status:** fixed; never released.
- **Found by** a review of 6c81ead7, which let only a request that ended alone lower the request size.
- **Cause.** Each short request raises the concurrency again, so beside a stream of them no long request ends alone. On a modelled disk of 20 MiB/s, requests stayed at
  4 MiB and 200 ms, against a quantum of 10 ms. It needs concurrency: a disk without clients, or urgency.
- **Fix.** A request is charged its share, by bytes, of what was running at its admission. Dividing by the number of running requests was tried first, and stopped at 1 MiB.
- **Test.** `TestRequestSizeFallsOnASlowDiskBesideShortRequests`. `TestBackgroundFillsAFastDiskAndDelaysAReadByOneShortRequest`, the reason for 6c81ead7, passed 3,000 of 3,000 runs.
