# Bug 183: an outdated controller signed epochs while every witness ran on an empty mount

- **Found by** the model tester `witness`, with `witness-stale-controller-forks-epochs`.
- **Symptom.** Its epochs outranked the real disks: 8 of 8 saved blobs got 503, and a revoked admin created a token.
- **Cause.** The fix of bug 179 trusted a committee from the leader's own store, which can be outdated too.
- **Fix.** Every leader waits for the disks or `declare-lost` while too few witnesses are intact and over a third are on empty or old disks. A declaration that completes an unconfirmed recovery skips the lost epochs' numbers.
- **Test.** `TestOutdatedControllerWaitsForWitnessesOnEmptyDisks` fails without the fix and passes with it. The script passes.
- **Cost.** A new leader whose store is current waits too, since it cannot tell. That extends bug 3021 to it.
