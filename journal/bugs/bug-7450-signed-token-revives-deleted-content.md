# Bug 7450: a signed token revived content that had left its scope

- **Found by** a tester, at 9a99defc, with `retest-reads-token-revives-deleted-content`.
- **Symptom.** The last reference in a token's scope was deleted, and an S3 object or the retention of a deleted one remained. The token got 404 at one gateway.
  At another, where it had read the blob before, its `POST /references?visibility=public` got 201, and the content was public for good.
- **Cause.** The uploader accepts any reference of the owner. Only `checkStoredBlob` applies the scope, and it accepted a cached result.
- **Fix.** That check needs a decision that began after the request arrived, as an edge's read after a write does.
- **Cost.** Such a request always waits for one check by the nodes, and uses no whole copy for it.
- **Not covered.** The intent and the precondition of the write are still per owner. An addition that was allowed before the deletion can finish after a 404 in the scope.
- **Test.** `TestCachedResultAllowsNoAdditionOfAReference`.
