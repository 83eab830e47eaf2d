# Expected failures that can fail

**Problem.** `knownbug.ExpectFailure` skipped its test with either result, so a fix left a stale row in the known issues, and a test that had stopped reproducing its bug went unnoticed.

| Option | Result |
|---|---|
| Fail at the first pass | A test that reproduces its bug with probability `p` fails the suite with `1 - p`. |
| A second marker for intermittent tests | Those could again never fail, and each author has to guess which marker applies. |
| **Run until the first failure, and fail after 20 passes** | A deterministic test costs one run, as before. With `p` = 0.5, the suite fails once in a million. A fix costs 20 runs, once. |

The 25 tests outside the store, S3's visibility, nginx and the admins failed in each of three runs with `GOMAXPROCS=2` and three with 32, on a loaded machine.
The other 44 failed in one run with each setting.
The latency targets depend on the hardware, which no repetition changes, so they use `AllowFailure`.

The mutation `abandonment-quorum` makes the test of bug 215 pass, which would have counted as its detection. So mutation runs skip expected failures.
