# Bug 241: A cancelled publication left an object public by ID

- **Found by:** The model tester `consumer`, with `consumer-s3-withdrawn-object-public-forever`.
- **Symptom:** A withdrawal during a delayed publication left a public reference without an expiry, which the catalog did not know. Also,
  DeleteObject left the reference of a killed publication for `--commit-timeout`.
- **Cause:** The first fix of bug 226 queued the deletion before the reference existed, so the collector could forget it. Only a withdrawal
  looked for unfinished publications.
- **Fix:** The final fix of bug 226 creates the reference first, as a private one that expires. A publication that is delayed before its
  reservation is now ordered after the withdrawal and succeeds, which the script calls a void run. A deletion or replacement makes the
  public reservations of its key and blob due after `--deletion-delay`. A change of visibility reserves nothing once its object is gone.
- **Test:** `TestS3DelayedPublicationLeavesNoUnknownReference` and `TestS3DeletionEndsAnUnfinishedPublication`.
- **Cost and limits:** One more statement per deletion or replacement. A public upload of the deleted content that needs longer than
  `--deletion-delay` to commit gets 503.
