# The fixes of imports, streams of calls, the S3 gauge and migrations

A model tested the fixes of bugs 8330, 8338, 8602, 8730, 8741, 8743, 8750 to 8754 and 8765 at b6ae3311 and b582b2d4, on the real programs unless stated. None is worse than its bug.

## Found

- Fixed in 611c7015, where their scripts pass: [8770](../bugs/bug-8770-maintenance-stream-after-a-long-outage.md), [8771](../bugs/bug-8771-s3-gauge-is-zero-with-a-long-retention.md) and [8772](../bugs/bug-8772-import-trusts-a-stale-owner.md). The same tester proposed those fixes.
- Open: [8773](../bugs/bug-8773-repeated-removal-denies-the-node.md) and [8774](../bugs/bug-8774-silent-outage-is-called-an-overload.md). Each is a misleading error.

The first three failures of 8770's script were on an overloaded host whose disk was briefly full, so they are not counted.

## The cause of bug 8602

It fits CI's log. The deletion of the previous abandoned upload reached the gateway only after the test's release, so that was the held write, and the gauge had been 0 while it was due.
With a paused gateway and a table lock that delays the gauge's query by up to 0.7 s, 12 of 497 scrapes were 0 at 8ba071f7, and none of 477 with the fix. Without the lock, none of 62,639 was 0 at 8ba071f7. The log does not show what delayed CI's query.

## Held

- The scripts of bugs 8730, 8741, 8743 and 8750 to 8754 pass.
- **8743.** In 18 rounds, six processes created a catalog and eight migrated it, of which three were killed. Each version was applied once, directly and behind PgBouncer with one or two connections.
- **8741.** After restarts, 15 deleted keys of two owners had one private record each, also with a revoked token or a deleted record.
- **8765.** `revoke node` succeeded with all 12 pauses of about 5 s.
- **8338.** With killed nodes, all 164 reads of 7 bytes or 6 MiB got `unavailable`. On the overloaded host, one got `overloaded`. None of 1,600 simulated reads at eight rates did.
- **8330.** Its test fails without the fix.

## Edited tests

Those of bugs 8743, 8753 and 8754 are at least as strict. That of 8741 now waits for the record before the restore, so it no longer covers a restore right after the restart. Bug 8760 describes that case.

## Not tried

The release of a blocked site while an unrelated partition is down, a change of leader during a stream of revocations, and an uncompressed archive that contains compressed segments or whole copies.
