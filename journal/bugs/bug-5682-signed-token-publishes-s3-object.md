# Bug 5682: a signed token without `blob` read and published its owner's private S3 objects

- **Symptom.** With `read write` and the object's blob ID, `POST /references?visibility=public` answered 201, and anyone could then read the object.
- **Cause.** The nodes decide per owner, whichever reference that is. Only the token's own writes were checked for S3's names.
- **Fix.** If a private result rests on a reference of S3, the gateway lists the blob's references, and answers 404 unless another one allows the read. An edge asks a gateway for that.
  A token with `blob` still reads the object, since its issuer has named it.
- **Rejected.** A second audience per owner in the nodes' index would have changed its rows, the intents and the leases. Refusing without the listing would have hidden a blob that the owner holds both ways.
- **Limits.** Such a blob costs a listing per read with a token that lacks `blob`. The edge enforces the rule for its clients, and a gateway does not repeat it for the edge's fetches, which readers with other tokens share.
- **Test.** `TestTokenWithoutBlobGainsNothingFromTheReferencesOfS3`.
