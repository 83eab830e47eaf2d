# Bug 464: The edge parsed `Range` differently from a gateway

- **Found by:** A model tester, as two leads. A comparison of 41 headers on three blobs then showed 46 differences.
- **Symptom:** `bytes=-5,` got 416, `bytes=0-5,9-7` got 206, and an invalid range of the empty blob got 200.
- **Cause:** nginx refuses empty list elements, allows spaces in a range, and skips a reversed one. It applies no range to the empty blob's slice, which is a 200.
- **Fix:** Only a plain single range of another blob is sliced. A gateway serves the rest, so several ranges also get `multipart/byteranges`. No difference remains.
- **Test:** `TestEdgeParsesARangeAsAGatewayDoes`, which compares bodies too, and `TestEdgePassesSeveralRangesToAGatewayInOneRequest`. The mock blob of the edge's tests no longer has the empty blob's ID.
- **Cost:** These reads are not cached.
