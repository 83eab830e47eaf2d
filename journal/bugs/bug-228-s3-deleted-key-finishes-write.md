# Bug 228: A deleted access key finished its writes

- **Found by:** The model tester `service`, with `service-s3-deleted-key-finishes-request`.
- **Symptom:** Requests with a slow body replaced and deleted objects 20 s after `key delete`.
- **Cause:** The key was checked only at the start of a request.
- **Fix:** The key is checked again after the body, and before the commit of an object, part or ACL change.
- **Test:** `TestS3DeletedKeyFinishesNoWrite`.
- **Cost and limits:** A lookup in the 5 s cache per check.
