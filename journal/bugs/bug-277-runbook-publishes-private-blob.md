# Bug 277: the runbook for lost blobs made private blobs public

- **Found by** the model tester `operator`, with `operator-runbook-publishes-private-blob`.
- **Symptom.** After step 4 of `GimbalBlobsLost`, a private blob was served without a token, also after its owner had deleted it.
- **Cause.** The step said only to upload the blob again, and `gimbal put` creates a public reference without an expiry. The programs behaved as documented.
- **Fix.** The step gives a command that creates a private reference for a day. It also names `delete --all`, which another owner's blob needs.
- **Test.** `TestRunbookUploadKeepsALostBlobPrivate` runs the command from the runbook on real processes, and fails without its flags. The script contains the former command, and passes with the new one.
- **Cost.** The data of a blob that its owners delete stays for up to a day after the upload.
