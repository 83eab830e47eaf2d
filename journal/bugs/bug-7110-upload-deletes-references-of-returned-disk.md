# Bug 7110: an upload deleted the references of a disk that had returned

- **Found by** a tester, at 5ebfcd10, with `operator-upload-deletes-references-of-returned-disk`.
- **Symptom.** One of four real disks had returned. Its blobs got 404 beside `healthy`, and another owner's upload of the content deleted their references for good.
- **Cause.** The emptied owners got the records without pairs, and took that for proof of a failed upload.
- **Fix.** No shard is a witness of a write from before the loss epoch. The blob is reported as lost instead.
- **Tests.** `TestUploadDeletesNoReferenceOfAReturnedDisk`. The script passes.
- **It also narrows** [bug 149](bug-149-lost-blob-taken-for-failed-upload.md): a blob that is lost just after its upload is reported once the loss is declared (`TestBlobThatIsLostJustAfterItsUploadIsReportedOnceTheLossIsDeclared`). Without a declaration, that bug's proof still holds.
- **Cost.** After a loss, the earlier failed uploads of every partition whose record has spread without pairs look like lost blobs, until they are deleted or uploaded again.
