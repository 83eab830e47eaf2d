# Bug 3021: witnesses on empty disks stop reads of intact partitions

- **Found by** the model tester `witness`, with `witness-empty-witnesses-stop-other-partitions`.
- **Symptom.** The controller and 3 of 4 witnesses restarted on empty directories. A new gateway served 0 of 16 public blobs, and a restarted one 0 of 16 private blobs.
- **Cause.** Since the fix of bug 179, that leader does not recover, and withheld its committee.
- **Fix.** Gateways get the committee if `f + 1` shards of any partition use it on intact disks. The script then reads 11 of 16 public blobs.
- **Test.** `TestGatewayGetsTheCommitteeOfIntactPartitionsWithoutWitnesses` fails without the fix and passes with it.
- **Cost.** None measured.
- **Remainder.** A gateway that starts in that state answers 503 to tokens, so the script still fails. `TestRestartedGatewayAcceptsTokensWithoutIntactWitnesses` was an expected failure. Undoing the fix of bug 179 would make saved blobs unreadable, which is worse.
- **Failed attempt.** In a prototype, the stalled leader confirmed the gateway's tokens once every member had answered. The expected failure passed, but `TestRestartedGatewayRefusesATokenThatOnlyUnmountedDisksRevoke` failed: the gateway accepted a token whose revocation the controller and `2f + 1` witness shards had stored.
- **Why no rule at the gateway or the leader fixes it.** The running processes hold the same documents in both tests, which require opposite answers. They would differ only if `token revoke` failed until the owners of every partition stored it, so that an outage of any partition would prevent a revocation.

## How it ended

The argument survived a [model review](../reviews/unavoidable-bugs.md), so the remainder is in [the limits](../../docs/limits.md). Its expected failure is deleted.
