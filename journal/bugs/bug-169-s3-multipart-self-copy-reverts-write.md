# Bug 169: A multipart copy onto its own key undid an upload or a deletion

- **Found by:** The model tester `probe`, with `probe-s3-multipart-self-copy-reverts-write`.
- **Symptom:** `aws s3 cp` changed the headers of a 20 MB object and exited 0. An upload or a deletion that was acknowledged meanwhile was undone.
- **Cause:** The fix of bug 159 left this case, because the separate requests have a valid serial order. But the user ran one command, and aws-cli
  chooses the multipart form by size.
- **Fix:** A part that is copied from its upload's key records which write it came from. The completion gets 409 `OperationAborted` unless the key
  still has that write. A write whose reservation another change has ended now reports its failed precondition, instead of 503.
- **Test:** The cases `multipart-upload` and `multipart-deletion` of `TestS3SelfCopyUndoesNoConcurrentChange`. The other cases no longer accept 503.
- **Cost:** A part's row has the new optional field `self_copy_origin`. Of two concurrent appends by multipart copy, the second must start again.
