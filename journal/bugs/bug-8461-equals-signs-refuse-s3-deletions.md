# Bug 8461: keys with `=` make DeleteObjects get `SlowDown`

- **Found by** the model that tested bug 7723's fix, with `check-s3load-ordinary-use`.
- **Symptom.** With `GOMEMLIMIT=170MiB`, one of four concurrent deletions of 1,000 keys with 24 components like `year=2026/` was refused, and three of four if the keys consisted of `=`. Bodies of 2 MB without it passed.
- **Cause.** Each `=` reserved the 256 bytes of an attribute, also in text.
- **Fix.** An attribute also needs two quotes, so the smaller bound applies. All those deletions succeed.
- **Test.** `TestEqualsSignsInKeysAreNoAttributes`. The fuzz test of `countNodes` checks that the result is still an upper bound.
