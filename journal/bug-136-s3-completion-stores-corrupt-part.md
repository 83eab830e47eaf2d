# Bug 136 (open)

A multipart completion does not verify the parts that it reads back, so corruption on the link to the gateway is stored. Use HTTPS there.

**Found by** the model tester `connector` at 253fbd9. The cause is from reading the code.

- Promises: B1, B2, S2 (checksums).
- Trigger: a proxy on the plain HTTP link between gimbal-s3 and the gateway inverts one bit, once, while a completion reads a part. `aws s3 cp --checksum-algorithm SHA256` exits 0, and the stored object has a wrong byte. By the code, the intact parts are then deleted. The fault is injected; TLS on that link would detect corruption on the wire, but not in a terminating proxy.
- Control: the proxy changes nothing.
- Cause: internal/s3/complete.go:235 reads parts with OpenRange, which hashes nothing. joinParts derives the new ID from whatever is in the spool file.
- Fix: verify each part's range of the spool file against its blob ID, or its MD5 for a copied range, before Put.
- Repeats: the script exited 1 in 2 of 2 runs, and its control 0 in 1 of 1, at 253fbd9. The cause is from reading the code; the fix is untried.
