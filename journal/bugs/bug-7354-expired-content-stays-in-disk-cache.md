# Bug 7354: expired content stayed in a disk cache for up to 24 hours

- **Found by** a tester, at d74b435e, as the remainder of bug 5321. It was not served.
- **Symptom.** The retention table said minutes. A large cache kept an expired blob for up to a day, and any cache kept a private one for 12 hours.
- **Cause.** The purge reads only file names, and nothing in them gave the expiry.
- **Fix.** A blob that expires within 24 hours gets an empty file whose name has the time, beside each run of its stripes. A write or any check creates it. The purge treats a due marker like an entry of the feed,
  so an extended public blob stays and gets a new marker. A marker without a stripe is removed.
- **Rejected without a trial.** A schedule in memory is lost at a restart. A time in the inode or header makes each purge read every file. A log per minute grows with the writes, whatever the capacity.
- **Tests.** `TestExpiredContentLeavesTheDiskCacheWithinMinutes`, `TestExpiredContentDoesNotWaitForTheSweep`, `TestSweepMarksADistantExpiryAndMarkersLeaveWithTheirStripes`.
- **Cost.** For such a blob, one inode per 64 stripes and one `open` per written stripe. Reads are unchanged. An extended private blob is fetched again. d74b435e ignores the markers, and so leaves them after a rollback.
