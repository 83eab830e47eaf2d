# Bug 484: partNumber=4294967297 selected part 1

- **Found by:** The model tester `probe`, with `probe-s3-part-number-overflow`.
- **Symptom:** UploadPart with that number got 200 and replaced part 1. GetObject succeeded too.
- **Cause:** versitygw converts the number to `int32` before it checks the range.
- **Fix:** `checkQuery` refuses a `partNumber` that overflows `int32`, with `InvalidArgument`.
- **Test:** `TestS3RefusesPartNumbersThatOverflow`.
- **Cost:** This refusal precedes authentication, like the others of `checkQuery`.
