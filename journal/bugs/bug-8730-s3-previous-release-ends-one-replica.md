# Bug 8730: An S3 instance of d74b435e ended only one replica of a marker

- **Found by:** A tester of [bug 8561](bug-8561-s3-failed-partition-stops-public-uploads.md), whose fix caused it and named it as a remainder, with `verify-markers-old-instance-ends-one-replica`.
- **Symptom:** During an upgrade, a new instance crashes before it has ended a marker, and one of d74b435e takes that over. Another new instance publishes an object, and all crash before the next checkpoint.
  An earlier snapshot was then accepted if its lookup of the first replica took over 250 ms. Its withdrawal got 200, and the content stayed public by ID, in 2 of 2 runs. With that lookup answered, it was refused.
- **Cause:** The outbox had only the first replica. d74b435e deletes the reference that an entry names and removes the entry, so the grant followed one tombstone instead of two.
- **Fix:** The outbox has an entry for each of two replicas. A new instance ends one majority for both.
- **Tests:** `TestEndOfAMarkerIsFoundAfterThePreviousReleaseExecutesItsEntries`, `TestEntriesOfOneMarkerShareTheirDeletions`. The script's snapshot was refused in 2 of 2 runs.
- **Cost:** One more row in the transaction that replaces a marker, and no further request. The times in bug 8561 include it.
