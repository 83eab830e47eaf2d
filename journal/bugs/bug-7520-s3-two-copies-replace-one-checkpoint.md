# Bug 7520 (fixed): Two copies of an S3 catalog both keep serving

- **Found by:** A tester, in the [review of the catalog's upkeep](../reviews/s3-catalog-upkeep.md), with `retest-catalog-two-copies-serve`.
- **Symptom:** Two copies waited for a paused gateway at their start. Both still accepted writes after 45 s, and a deletion in one gave 410 in the other, in 2 of 2 runs.
- **Cause:** Both found their checkpoint live, and each replaced it with a random name that the other never ends. A crash between naming a checkpoint and ending the previous one had the same effect.
- **Fix:** A checkpoint is named after the hash of its predecessor, so both copies get the same one, and the next replacement outdates one of them. The interval has a jitter of 1 s, so that they do not keep replacing it together.
- **Test:** `TestS3RefusesOneOfTwoCopiesThatHaveReplacedTheSameCheckpoint`.
- **Cost:** 5% more checkpoints. Such copies still serve together until one replaces the checkpoint alone. [Bug 7526](bug-7526-s3-catalog-with-unstored-checkpoint.md) remains.
