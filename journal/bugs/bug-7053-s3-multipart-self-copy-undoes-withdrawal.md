# Bug 7053: A multipart copy onto its own key undid a withdrawal

- **Found by:** A tester, at d74b435e, with `connector-multipart-self-copy-undoes-withdrawal`.
- **Symptom:** boto3 updated the metadata of a public object of 20 MiB with `public-read`. A withdrawal was acknowledged before the completion, which made the object public again.
- **Cause:** The completion compared only the object's origin, which a change of visibility keeps.
- **Fix:** CreateMultipartUpload stores the sequence of the key's last write, and the completion of such a copy gets 409 after any later one. Comparing
  grants would miss the withdrawal of an object that is already private.
- **Test:** `TestS3SelfCopyUndoesNoConcurrentChange`, which had left this case out.
- **Cost:** One query per CreateMultipartUpload. Such a copy without an ACL now also gets the documented 409, where it had succeeded as private.
