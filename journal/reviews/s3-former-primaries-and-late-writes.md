# S3's former primaries, late writes and parallel tools

A test of the fixes of bugs 8420 to 8423, 8460, 8461 and 8540, and of the second fix of bug 8220, on the programs. Each case ran once.

## Found

- [Bug 8560](../bugs/bug-8560-s3-late-write-survives-a-crash.md), the remainder of 8421, reproduced. It is fixed.
- Two recorded costs are now known issues with expected failures: [8561](../bugs/bug-8561-s3-failed-partition-stops-public-uploads.md) and [8562](../bugs/bug-8562-s3-failed-partition-stops-an-idle-catalog.md).

## Held

`last-s3-former-primary` uses a role without superuser rights. It promotes the replica, writes there, and then reads for 20 s. No read was wrong.

| After the promotion | Result |
|---|---|
| The former primary returns, and the promoted replica becomes unreachable | Reads got 503 for 17 s, and then the instance stopped listening. |
| A new replica takes the first address, and is promoted | All 11,853 reads succeeded, and so did a write. |
| A dump is loaded into a new server on timeline 1 | Reads got 503 for 9.5 s. Later ones succeeded, and so did a write. |
| The former primary returns, and each server has a PgBouncer 1.18 in session mode | All 10,299 reads succeeded. |
| One such PgBouncer opens its new connections to the former primary | 40% of the reads got 503. |

In `last-s3-parallel-tools`, `gimbal-s3` had two cores, and each tool uploaded 260 files of 0.6 or 4 MB. aws-cli got no `SlowDown` with 10, 100 or 250 requests, nor did rclone with 32 transfers. With 250 it logged some, and rclone's retries stored every file.

The scripts of the other bugs pass. At a round trip of 320 ms to PostgreSQL, three of four single reads after a pause got 503, which is the recorded cost of 8460.

## Edited tests

Both are as strict as before. `TestSlowQueriesAreRefusedAndAFewContinue` counts running queries instead of reading a counter of the code, with the same limits. The body of `TestS3RefusesUploadsAfterMostHaveTimedOut` only moved into a function.

## Not tried

- A pooler in transaction mode that reaches both servers. The timeline is read once for each connection to the pooler, so a later query on the former primary would pass unnoticed.
- A read that passes the lease in its last moment, and connects to the former primary just after the lease has ended.
