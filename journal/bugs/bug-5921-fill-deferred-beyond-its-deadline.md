# Bug 5921 (fixed): an owner deferred a fill beyond its caller's deadline

- **Found by** the stages of `launch-large`, in which every read of the slowest 1% was a fill whose first attempt had been refused.
- **Cause.** A fill's timeout is at least 3 s, so that a retry can join it. The owner took that as its fetch's deadline, and so deferred a large fetch for up to 1.8 s instead of 0.48.
- **Fix.** The fetch's deadline is at most that of a read. The fill still lasts 3 s.
- **Test.** `TestOwnerEndsADeferralBeforeTheDeadlineOfItsCaller`

`launch-large --scale 0.25 --duration 20s --set settle=0s --skip-control`, both builds at once on 10 cores of a shared machine. The p99 is about the fifth slowest read.

| Seed | 55611 | 59203 | 59204 |
|---|---|---|---|
| Background p99 before; after, ms | 1,863; 824 | 776; 938 | 1,882; 1,329 |
| Failed reads | 0; 0 | 0; 0 | 9; 1 |
| Refusals | 85; 360 | 16; 195 | 844; 574 |

So [bug 513](bug-513-launch-on-slow-node-links.md) stays open.
