# Bug 136: A completion stored parts that were corrupted on the link to the gateway

- **Found by:** The model tester `connector`.
- **Symptom:** A proxy inverted one bit while a completion read a part, and the stored object had a wrong byte.
- **Cause:** `OpenRange` verifies nothing, and the new ID was computed from whatever had arrived.
- **Fix:** Each part is compared with its MD5. A mismatch answers 503 and keeps the parts. A copy that computes a new checksum verifies the
  source's blob ID.
- **Test:** `TestS3StoresNothingThatWasCorruptedOnItsWayFromTheGateway`.
- **Cost and limits:** One MD5 pass per completion, not timed. GetObject, and the digest of a copied range, still trust that link.
