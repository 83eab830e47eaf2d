# Bug 468: a refusal after an overtaken deduplication looked definite

- **Found by** a model, in the code of the fix of bug 156. It was shown with a mock gateway.
- **Symptom:** `POST /references` gets 428 `reservation_overtaken` and then 503 `overloaded`. The Go client reports the 409 of the following PUT, although the POST may have taken effect.
- **Cause:** the PUT inherited only the POST's last error.
- **Fix:** every `reservation_overtaken` of the POST marks the PUT as indeterminate.
- **Test:** `TestRefusalAfterAnOvertakenDeduplicationIsIndeterminate`.
- **Cost:** none.
