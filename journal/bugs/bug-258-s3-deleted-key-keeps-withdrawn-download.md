# Bug 258: A deleted access key went on downloading an object that was withdrawn during the download

- **Found by:** The model tester `probe`, with `probe-s3-deleted-key-keeps-withdrawn-download`.
- **Symptom:** The download still ran 90 s after the withdrawal and `key delete`.
- **Cause:** The fix of bug 254 watched the key only if the object was private at the start. The key's token then found the private reference.
- **Fix:** Every signed download watches its key. Once that is gone, the download of a public object is checked without a token, and so ends
  when an anonymous one would: after the public reference is deleted, which needs another working key of the owner. The script's ended after 18 s.
- **Test:** `TestS3ResetsAWithdrawnDownloadOfADeletedAccessKey`, which the tester `replay` saw fail without the fix.
  `TestS3ContinuesAPublicDownloadOfADeletedAccessKey` fails if every such download is reset.
- **Cost:** The key checks of bug 254 also run for signed downloads of public objects.
