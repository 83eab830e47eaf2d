# Bug 325: Slow downloads were cut

- **Found by:** The model tester `s3`, with `s3-slow-download-cut`.
- **Symptom:** `aws s3 cp` failed at 1 Mbit/s.
- **Cause:** One deadline of 60 s covered a write of up to 1 MiB.
- **Fix:** A write times out only after 60 s in which the socket accepted no byte.
- **Test:** `TestWriteTimesOutOnlyWithoutProgress`.
- **Cost and limits:** A slow reader keeps its connection and buffers for longer.
