# Bug 454: S3 conditions never matched a list of ETags or a weak ETag

- **Found by:** The model tester `slice`, as a lead that another model reproduced in the test.
- **Symptom:** GetObject and HeadObject answered 412 to an `If-Match` that listed the object's ETag, and 200 to such an `If-None-Match` or a weak
  one. The conditions on a copy's source did the same, and PutObject replaced an object despite a matching weak `If-None-Match`.
- **Cause:** versitygw compares the whole header with the ETag.
- **Fix:** Each member is compared, weakly for `If-None-Match` and strongly for `If-Match`.
- **Test:** `TestS3EvaluatesETagListsAndWeakETags`.
- **Cost and limits:** A list in the condition on a write's target still gets `NotImplemented`.
