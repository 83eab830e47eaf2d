# Bug 7304: a private upload makes a hidden, failed public write take effect (open)

- **Found by** a review of the limits at d74b435e. It is the remainder of [bug 215](bug-215-failed-write-applies-in-part.md) with at most `f` denials.
- **Symptom.** A public upload fails with its record on one node, which then is down. The others collect its pairs. Another owner uploads the content privately. The node returns, its record spreads, and the blob is public.
  The content is what the first owner had sent as public.
- **Cause.** A denial belongs to the blob, so a shard with any pair serves every live record. No vote shows the hidden one to the private upload.
- **Remedy, not built.** [Marks per record](../design/write-intents.md#denials-per-record-215) pass their model, except that a liar beside one honest holder still revives the write. They change every read's search for a visible record, and the handover.
  An intent for each first upload would show the record to the private upload, at the price of an index row and a settlement per upload. That was only reasoned.
- **Test.** `TestPrivateUploadDoesNotReviveAPublicRecordOnASilentNode` is an expected failure.
