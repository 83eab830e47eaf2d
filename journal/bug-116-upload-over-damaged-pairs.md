# Bug 116: an upload over damaged pairs was discarded

- **Found by** the model tester `write`, with `write-upload-over-damaged-pairs`: 201, and then 503 for every read.
- **Cause:** an upload above 1 MiB skipped its transfer if the indexes listed the pairs.
- **Fix:** a held pair counts only after its node has read it past the page cache (`MethodVerifyPairs`, 16 MiB per call). The others are sent.
  A node of an earlier release refuses the method, and gets the pairs.
- **Test:** `TestUploadReplacesDamagedPairs`.
- **Cost:** a repeated upload reads the blob's pairs from the disks. Not measured.
- **Failed attempt:** sending a missing pair at once encoded the blob again for each of 50 concurrent uploads with one straggler. It now waits 200 ms.
- **Not covered:** `extend`, `certificate` and `POST /references` have no content to restore the pairs from, and still rely on the index.
