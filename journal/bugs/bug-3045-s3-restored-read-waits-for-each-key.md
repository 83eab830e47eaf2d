# Bug 3045: A read of a restored catalog waited for each key of the owner

- **Found by:** The model tester `barrier`, with `barrier-s3-restored-read-waits-for-each-key`. The repair before a read (bug 178) caused it.
- **Symptom:** With a paused gateway, an anonymous read was refused after 22 s instead of 0.9 s, if the owner had 10 keys.
- **Cause:** The search for a working key checked them in sequence, outside the detection of silent gateways.
- **Fix:** That detection now also ends the search.
- **Test:** `TestS3ReadOfARestoredObjectDoesNotWaitForEachKeyOfItsOwner`.
