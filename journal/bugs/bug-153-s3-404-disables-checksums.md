# Bug 153: A proxy's 404 disabled the checksums of a read

- **Found by:** A model tester, as a lead that another model reproduced in the test.
- **Symptom:** After a 404 without the gateway's code, a ranged GetObject returned bytes that the link had corrupted.
- **Cause:** The client took every 404 but `not_found` for a gateway without the route for frames, and repeated the read without checksums.
- **Fix:** Only `unknown_route`, which every release sends, means that. Any other such 404 is retried like a failed connection.
- **Test:** `TestS3KeepsChecksumsAfterA404OfAProxy`.
- **Cost and limits:** A proxy in front of the gateways must pass on `/v1/blobs/{id}/frames/{range}` and the bodies of its 404s.
