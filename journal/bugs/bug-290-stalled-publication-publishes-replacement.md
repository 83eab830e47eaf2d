# Bug 290: A stalled publication published a replacement, or undid a withdrawal

- **Found by:** The model tester `renew`, with `renew-s3-stalled-publication-publishes-replacement`.
- **Symptom:** `put-object-acl --acl public-read` waited 20 s for a paused gateway, while another request made the key private. It answered 200, and the key was public.
- **Cause:** The collector had deleted the reference that the request had read. That was taken for a restored object under repair, so the request started again with the key's next object.
- **Fix:** A publication never starts again, in `changeVisibility` or `visitReadableObject`. It gets 409.
- **Test:** `TestS3StalledPublicationDoesNotUndoALaterRequest`.
- **Cost and limits:** A publication also gets 409 if it conflicts with the repair of a restored object. One that stalls before `BeginVisibilityChange`, as in its key check,
  applies to the object that it then finds.
