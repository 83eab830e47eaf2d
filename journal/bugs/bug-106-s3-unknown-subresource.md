# Bug 106: An unknown subresource ran the plain operation

- **Found by:** The model tester `s3`, with `s3-unknown-subresource`.
- **Symptom:** `update-object-encryption` replaced the object with its XML, and `DELETE ?metadataConfiguration` deleted an empty bucket.
- **Cause:** versitygw routes a query that it does not know to the plain operation of the method.
- **Fix:** `checkQuery` allows a list of parameters for each method that writes, and refuses the unrouted subresources of reads.
- **Test:** `TestS3AppliesOrRefusesEachParameter/unknown_subresources`.
- **Cost and limits:** A write with an unknown parameter that does not start with `x-` gets 501.
