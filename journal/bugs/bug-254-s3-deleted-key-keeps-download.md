# Bug 254: A deleted access key went on downloading a private object

- **Found by:** The model tester `connector`, with `connector-s3-deleted-key-keeps-download`.
- **Symptom:** 25 s after `key delete`, a running download received its remaining 57 MiB.
- **Cause:** A download checked only its key's token, which stays valid.
- **Fix:** That of a private object also consults the key check every second, and resets its connection once the key is gone. A check that fails ends no download.
- **Test:** `TestS3ResetsAPrivateDownloadOfADeletedAccessKey`.
- **Cost:** One check every 4 s for each key that has such downloads.
