# Bug 7723: oversized part lists exhaust the memory of `gimbal-s3`

- **Found by** a tester, at d74b435e, with the script `stress-s3-oversized-part-list-exhausts-memory`.
- **Symptom.** Sixty concurrent completions of 2.6 MB, each with 371,000 empty parts, take 2.2 GB under a limit of 1 GiB, and 35 s until `MalformedXML`.
- **Cause.** A handler is counted as 1 MiB, and versitygw decodes all parts before their count is checked.
- **Fix.** Every XML body counts against the handlers by its declared size. After the authentication, its elements and attributes are counted before it is decoded:
  over 100,000 elements are refused, and the others reserve 256 bytes each from an eighth of the heap. The script now ends in 0.1 s, with 109 MiB.
- **Other parsers.** DeleteObjects, ACLs, CORS and CreateBucket take the same path, and `checkQuery` refuses versitygw's other operations with a body. versitygw limits a
  form's fields to 20 KiB and a header to 8 KiB while it reads them.
- **Cost.** One more copy of an XML body.
- **Tests.** `TestS3RefusesOversizedPartListsWithinItsMemoryLimit`, `TestS3LimitsTheElementsOfAList` and `FuzzNodeCountsBoundWhatTheDecoderFinds`.
