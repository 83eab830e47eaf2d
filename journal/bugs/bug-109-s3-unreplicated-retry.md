# Bug 109: A retry was acknowledged from a row that no replica had

- **Found by:** The model tester `field`, with `field-synchronous-failover-loses-object`.
- **Symptom:** After a partition and a synchronous failover, acknowledged completions answered NoSuchKey, and a deleted object returned.
- **Cause:** A commit whose wait for the replica is cancelled becomes visible. A repeated request found its change made, wrote nothing, and
  so waited for no replica.
- **Fix:** A deletion, completion or ACL change that finds its change made commits a log record (`requireReplication`), whose replication
  covers all earlier commits.
- **Test:** `TestS3RepeatedWriteWaitsForTheSynchronousReplica`.
- **Cost and limits:** One more commit for such a request. A read can still see a commit that no replica has.
