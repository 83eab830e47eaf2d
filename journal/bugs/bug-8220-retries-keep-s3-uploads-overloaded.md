# Bug 8220: retries keep S3 uploads overloaded after a burst

- **Found by** the model that fixed bug 7722, with that bug's load and uploads of 20 KB.
- **Symptom.** 80 uploads a second, twelve times that for 3 s, and 27 attempts with a timeout of 2 s. For the next 24 s, 0 to 16 uploads a second succeeded, and the backlog grew.
- **Cause.** The cores of `gimbal-s3` had room, so it passed on more uploads than the cluster stores in 2 s. Each was stored after its client had left.
- **Fix.** Once uploads time out, small writes are limited for 30 s to those that finish in 0.4 s, and at least 14 for one address ([s3-admission.md](../design/s3-admission.md)).
  In that load, on a shared disk whose speed varied, timeouts then nearly ended within 9 s, and returned for about 6 s when the window ended. 17 to 140 uploads a second succeeded,
  and the backlog fell from 2,500 to 400 in 54 s. In one of two runs with an earlier trigger, the cluster finished only about ten a second after the first window, for an unknown reason.
- **Cost.** After such timeouts, which an outage can also cause, a tool with many parallel uploads can get `SlowDown` for 30 s. A backlog that outlasts the window causes timeouts again.
- **Tests.** `TestS3RefusesUploadsAfterMostHaveTimedOut` and `TestWriteWindowAppliesOnlyAfterMostWritesHaveTimedOut`.

## Larger uploads (open)

The model that tested the fix ran `MODE=upload check-s3load-overload` with `gimbal-s3` on one core, a burst of 3 s and the same retries. Uploads of 20 KB recovered within 50 s, without a timeout.
Those of over 512 KiB took no share of the cores or the window.

| Uploads of 600 KB, 12 a second and 250 in the burst | After the burst | 512 uploads of 1 MB, 128 at once |
|---|---|---|
| No limit | None succeeds for 50 s, in two runs | None is refused |
| They take a share of the cores while most time out | None succeeds for 40 s | None is refused |
| Up to 4 MiB, they always take one (chosen) | The backlog ends within 10 s | 114 get `SlowDown` |

- **Cost.** The last column: on a busy core, a tool with over 56 parallel uploads of that size must retry some. `TestOnlyLargeUploadsPassBusyCores` tests the rule.
- **Still open.** With 5.3 MB, 2 a second and 40 in the burst, none succeeded for 40 s. Even 56 of them exceed the timeout on one core, so they need a limit by bytes.
- **Expected failure.** `TestS3RefusesLargeUploadsAfterMostHaveTimedOut` shows that no timeouts make the instance refuse an upload of over 512 KiB.
