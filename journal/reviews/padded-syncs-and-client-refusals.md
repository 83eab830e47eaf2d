# Padded syncs, closed clients and the client's refusals (model-tested)

A test of the fixes of bugs 6320, 8440, 8441, 8500, 8501 and 8520 on the real programs at b87a7e7e, on a busy host. Each case below ran once. The fix of 8480 was only read, and showed no fault.

## Found

[Bug 8580](../bugs/bug-8580-one-stall-makes-refusals-final.md): one stall of a Go client made its refusals final.

## What held

| Bug | Case | Result |
|---|---|---|
| 8501 | Two edges and two gateways: restarts of one or both gateways, 10% loss, a saturated link of 2 Mbit/s, one gateway without large packets | Both edges stayed ready, also with gateways or edges of d74b435e |
| 8501 | All large packets are lost | Both were unready after about 7 s, and ready 2 s after the repair. So were the mixed versions, so this case does not depend on the padding |
| 8500 | Half-closed uploads of 0 to 600 KB beside 100 closed ones, while the nodes pause | All got 201 and were read back, also with a gateway or an edge of d74b435e |
| 8520 | Uncached private manifests without access, deleted ones with a cached stripe, blobs that are no manifest | Refused at a gateway and an edge |
| 8520 | A site is deleted during its first download | The download ended, at the edge after 26 s. By the code, a cached manifest's check fetches nothing more than before |
| 6320 | 400 runs of `gimbal get`, 64 at a time on one core, while the gateways pause | None failed. Reads without a deadline are never limited |
| 8440, 8500, 8501 | Their scripts | Passed |
| 8441 | Its script | Passed, with 4 new epochs |

## The limit of bug 8441's script

The script used to require that no epoch starts in the second minute, which a backoff cannot meet. It now allows 6 new epochs in 2 minutes, against 11 without the fix.
With a settling time of 4 s, attempts wait 4, 16 and 64 s, so a third can start in time and a fourth, after 256 s more, cannot. Each takes two epochs, so 6 is the bound that the design gives.
The script does not show that the delays keep growing; the unit test does. The attempts never end: by default, one follows about every 4 hours.

## Not tested

Lossy links with a long round trip, and mixed versions while the pacer has a standing queue.
