# Bug 7058: A virtual-hosted upload landed in another, public bucket

- **Found by:** A tester, at d74b435e, with `limit-virtual-host-upload-lands-in-public-bucket`.
- **Symptom:** Outside `--domain`, an upload of `gallery/a.jpg` to a missing or foreign bucket was stored and published in the caller's bucket `gallery`.
- **Cause:** An unknown host name was taken for path style, unless it started with a bucket of the caller.
- **Fix:** It is refused, unless it is an IP address or has no dot, and so cannot contain a bucket. That replaces the search for buckets in the name. `/_healthz` answers under any name.
- **Test:** `TestS3RefusesVirtualHostedRequestsOfAnUnknownDomain`, which had required path style under any name, and `TestParseHost`.
- **Cost:** A server that is reached by a qualified name needs `--domain`. A name below a listed domain still names a bucket, so an endpoint of that form must be listed too.
