# Bug 5240: one silent source failed a verified addition

- **Found by** a model, while fixing [bug 116](bug-116-upload-over-damaged-pairs.md). Shown in the simulation only.
- **Symptom:** with 16 shards on five nodes, one draining node did not answer its verification. `POST /references` with `X-Verify-Slivers` got 503, although under `f` shards had failed.
- **Cause:** an owner that needed one pair of that source got no commit for any of its shards.
- **Fix:** the owner gets the commit, and the gateway does not count the shards that were unverified when it was sent.
- **Test:** `TestVerifiedAdditionCountsTheOtherShardsOfAnOwnerWhoseSourceFails`, whose case `timeout` failed before.
- **Cost:** the certificate can list unverified shards beside its `2f + 1` counted ones.
