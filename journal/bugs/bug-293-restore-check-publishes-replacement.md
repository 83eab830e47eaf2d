# Bug 293: A publication that stalls in the restore check publishes a replacement

- **Found by:** The model tester `publish`, with `publish-s3-restore-check-publishes-replacement`. c227f37 has it too. Before the fix of bug 4015, the request got 503 after 5 s.
- **Symptom:** The publication of an unchecked restored object waited for a paused gateway, while another instance replaced the object with a private one. It got 200
  after 25 s, and the replacement was public by key and by ID. The requests overlap, so the history is linearizable.
- **Cause:** `getRepairedObject` waits before `BeginVisibilityChange`, which reads the key again. This is a case of the limit that the journal of bug 290 names.
- **Test:** `TestS3PublicationThatStallsInTheRestoreCheckKeepsAReplacementPrivate` is expected to fail.
- **Not built:** Refuse a publication whose object has another origin, or a later withdrawal, than at the request's first lookup.
- **End:** No request waits for a restore check, and a publication that a later write has overtaken gets 409. See [the redesign](../design/s3-grants.md). Tests: `TestS3PublicationThatStallsBeforeItsCommitIsRefusedAfterALaterWrite`.
- **End:** The restore check no longer exists, so no publication waits for it. `TestS3RestoreKeepsAnObjectPublicOnlyIfItHasStayedSo` holds the promise ([design](../design/s3-restore.md)).
