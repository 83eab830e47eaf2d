# Bug 501: S3 reads waited 30 s for a refusal

- **Found by:** The model tester `s3`, with `s3-read-hangs`.
- **Symptom:** The gateway answered 503 after 0.8 s, and gimbal-s3 after 31 s without `Retry-After`.
- **Cause:** Reads used the client's default retry budget.
- **Fix:** A read passes a refusal on at once, with `Retry-After`. Only a download that has begun retries for 30 s. A query of the catalog
  times out after 5 s. A gateway sends nothing until it has all of a response of up to 10 MiB, so a short timeout would end healthy reads.
  Instead, a read that has waited 0.2 s probes `/healthz` of all gateways, and is refused if none answers in 0.7 s.
- **Test:** `TestS3PassesTheRefusalOfAReadOnWithoutRetries` and `TestS3RefusesAReadPromptlyWhenItsOnlyGatewayIsSilent`.
  `TestS3ResumesADownloadAfterARefusal` and `TestS3WaitsForASlowGatewayThatIsNotSilent` guard the waits that remain.
- **Second fix:** A signed read waited 2.2 s for the key check that it shares with writes. It now stops waiting after 0.9 s, and the check
  continues (`TestS3RefusesASignedReadPromptlyWhenItsKeyCheckGetsNoAnswer`; `TestS3WriteRetriesItsKeyCheck` guards bug 357). versitygw does not
  tell a read's check from that of a POST form, so the wait is still 2.2 s within 2 s of a form.
- **Cost and limits:** Clients see refusals that a retry used to hide. A silent gateway that has a working fallback delays a read by 5 s, and a
  silent PostgreSQL by 5 s per query.
- **Third fix:** In overload, a read of a plain or presigned URL is refused at once again (`TestS3DoesNotRetryAReadOfAURLInOverload`). At 80 Mbit/s from the
  nodes, ten anonymous ranges of 8 MiB got 206 after up to 11 s before, and get 503 within 0.8 s now, as at a gateway.
- **Tried and dropped:** Waiting only on an SDK's last attempt, which `Amz-Sdk-Request` names. aws-cli and rclone succeeded at 80 Mbit/s. At 25 Mbit/s,
  2 of 2 downloads of 96 MiB failed that had taken 55 and 70 s, and rclone had not finished after 2 minutes what had taken 34 s.
- **Remainder:** After the fix of bug 354, up to 128 reads of S3 tools and SDKs waited 30 s in overload. The two seemed to
  exclude each other. At 80 Mbit/s, the CLI's ten ranges need 8.4 s, and in the first second gimbal-s3 sees only the refusals of any overload.
  Passing them on failed 4 of 4 downloads. A longer hint does not help: botocore 1.43 has no code for `Retry-After`, and reads
  `x-amz-retry-after` only with its new retry behaviour enabled. An early 200 would move the wait into the body, and turn a refusal into a truncation.
- **Final fix:** Those reads send `X-Stream: 1`. The gateway then fetches one stripe, answers, and streams the remainder behind the first stripes of
  other reads. gimbal-s3 passes every refusal on. `TestS3AnswersAReadPromptlyInOverload`, `TestS3RequestsAStreamOnlyForAnSDK` and
  `TestRequestedStreamOfAnySizeSucceedsOverASlowLink` show it.
- **Cost of the final fix:** Such a read above 256 KiB now behaves like one above 10 MiB: it yields to other reads, and ends short if the cluster
  fails midway for over 30 s. On loopback without a cache, on a loaded machine, the medians of three alternating runs were 11.1, 6.9 and 10.3 ms
  before and 10.4, 10.6 and 10.4 ms after for 1 MB, and 25, 20 and 22 against 28, 31 and 21 ms for 5 MB. At 25 Mbit/s, aws-cli can spend its three
  attempts on refusals, as the table shows.

The table has the files that aws-cli 2.9 failed to download from 7 nodes, in two runs each. rclone with 32 transfers finished in the first and the last two variants, at both rates.

| Variant | Mbit/s | 1 of 96 MiB | 16 of 5 MB | 40 of 1 MB | 120 of 200 KB | Slowest answer |
|---|---|---|---|---|---|---|
| Retries (before) | 80 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | Over 13 s |
| | 25 | 1, 1 | 4, 5 | 0, 0 | 0, 0 | 35 s |
| Streams whose first fetch has up to 4 MiB | 80 | 0, 0 | 7, 6 | 2, 5 | 0, 0 | Not recorded |
| | 25 | 0, 0 | 15, 14 | 40, 35 | 14, 8 | Not recorded |
| Retries, and streams only in blobs above 10 MiB | 80 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 12 s |
| | 25 | 0, 0 | 6, 2 | 0, 0 | 0, 0 | 34 s |
| Streams whose first fetch has one stripe (chosen) | 80 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0.4 s |
| | 25 | 1, 0 | 0, 0 | 0, 0 | 4, 6 | 0.81 s |
