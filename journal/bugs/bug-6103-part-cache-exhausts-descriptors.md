# Bug 6103: the part cache uses up the open files

- **Found by** uploading parts under `ulimit -n 256`: part 237 got 500, with "too many open files". A hard limit of 1,024 is also below the cache's capacity.
- **Cause.** The cache kept 1,024 files open under any limit.
- **Fix.** It takes at most a quarter of the limit.
- **Test.** `TestS3PartCacheChangesNoOutcome/low_limit_of_open_files`.
