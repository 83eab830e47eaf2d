# Bug 8624: A replaced S3 part survives its upload if an instance of d74b435e takes part (open)

- **Found by:** A developer, as the remainder of [bug 8371](bug-8371-s3-replaced-part-survives-purge.md).
- **Symptom:** An instance of d74b435e stores a part that is then replaced or interrupted, or it ends such an upload. The owner reads that content by ID until its reference expires, for up to a week, also after a `purge`.
- **Cause:** That release neither writes nor reads `part_blobs`, so no row names the blob.
- **Why it is open:** Only a listing of the cluster finds the reference. It concerns only uploads that began before the last instance was upgraded.
- **Test:** `TestS3DeletesAPartThatWasReplacedAtThePreviousRelease`, an expected failure.
