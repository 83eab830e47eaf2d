# A policy change ignored gateways without a session

- **Found by:** model tester `history`, `operator`, `read` and `write`.
- **Symptom:** `block` exited 0 without a warning while a gateway served the blob.
- **Cause:** Only the term's sessions were awaited.
- **Fix:** Every enrolled, unrevoked gateway is awaited or named.
- **Test:** `TestPolicyChangeNamesAGatewayWithoutASession`.
- **Cost and limits:** Up to 2 s per command in the first 12 s of a term.
