# Bug 8600: a blob's listing called an expired reference live

- **Found by** a tester, at 8ba071f7, with `final-core-listing-shows-expired-reference`.
- **Symptom.** `GET /v1/references/{id}` showed `is_live: true` while a read got 404. That lasted for the offset of a slow wall clock, or for 0.34 s if the nodes were 300 ms away. No content was served
- **Cause.** The listing used the earlier of the wall clock and the nodes' sampled time, which lags by the sample's round trip
- **Fix.** It uses the bounds of the time that signed tokens use. A reference is omitted after the lower bound. Between bounds that are at most 2 s apart it is listed as not live, so a takedown still deletes it
- **Cost.** On a gateway whose clock is wrong, a reference can be listed as not live up to 2 s early
- **Test.** `TestListingOfABlobCallsNoExpiredReferenceLive`.
The script's case of distant nodes was changed to count only rows with `is_live: true`, since the row stays until the lower bound.
