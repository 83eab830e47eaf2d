# Bug 8220: retries keep S3 uploads overloaded after a burst

- **Found by** the model that fixed bug 7722, with that bug's load and uploads of 20 KB.
- **Symptom.** 80 uploads a second, twelve times that for 3 s, and 27 attempts with a timeout of 2 s. For the next 24 s, 0 to 16 uploads a second succeeded, and the backlog grew.
- **Cause.** The cores of `gimbal-s3` had room, so it passed on more uploads than the cluster stores in 2 s. Each was stored after its client had left.
- **Fix.** Once uploads time out, small writes are limited for 30 s to those that finish in 0.4 s, and at least 14 for one address ([s3-admission.md](../design/s3-admission.md)).
  In two runs with a first version of the trigger, on a shared disk whose speed varied, timeouts nearly ended within 9 s. With 40 uploads a second, the load recovered after 42 s.
  With 80, 70 to 150 a second succeeded for 30 s. When the window had ended, uploads timed out again, and the cluster then finished only about ten a second for an unknown reason.
- **Cost.** After such timeouts, which an outage can also cause, a tool with many parallel uploads can get `SlowDown` for 30 s. A backlog that outlasts the window causes timeouts again.
- **Tests.** `TestS3RefusesUploadsAfterMostHaveTimedOut` and `TestWriteWindowAppliesOnlyAfterMostWritesHaveTimedOut`.
