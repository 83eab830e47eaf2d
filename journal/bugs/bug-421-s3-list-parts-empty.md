# Bug 421: ListParts lacked acknowledged parts during a completion

- **Found by:** The model tester `s3`, with `s3-list-parts-empty`.
- **Symptom:** It answered 200 without parts.
- **Cause:** The upload and its parts were read in two queries, with the completion between them.
- **Fix:** The upload is looked up again after its parts.
- **Test:** `TestS3ListPartsOfAnUploadThatEndsMeanwhileIsRefused`.
- **Cost and limits:** One more query.
