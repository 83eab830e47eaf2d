# Bug 7059: A former PostgreSQL primary served withdrawn objects

- **Found by:** A tester, at d74b435e, with `limit-former-primary-serves-withdrawn-object`.
- **Symptom:** After the promotion of its replica, an instance on the running primary served a withdrawn and a deleted object by key 65 s later.
- **Cause:** The instance saw that its checkpoint had ended, but believed it only once it had marked the catalog, and that commit waited for the lost replica.
- **Fix:** After 3 s without the mark, a read decides. The instance exits, and no longer waits for its downloads, which the old rows would keep confirming. In the script it stopped after 13 s.
  A replicated heartbeat was not built: it would refuse all reads whenever the replica is down.
- **Test:** `TestS3StopsServingFromAFormerPrimary`.
- **Cost and limit:** The old rows are served until the next checkpoint and its check, 10 s each, like those of any outdated catalog while the cluster refuses writes.
