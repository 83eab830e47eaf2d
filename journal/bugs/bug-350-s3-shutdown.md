# Bug 350: gimbal-s3 cut its transfers 10 s after SIGTERM

- **Found by:** A model, which reproduced a lead.
- **Symptom:** A download at 1.7 MB/s ended after 19 of 31 MB.
- **Cause:** versitygw's shutdown has a fixed timeout of 10 s, after which the process exited.
- **Fix:** It waits until every request has sent its response, and closes a connection after its next request. `/readyz` fails meanwhile,
  and the systemd unit allows an hour.
- **Test:** `TestS3FinishesItsTransfersAfterSIGTERM`.
- **Cost and limits:** A slow client delays a restart, and a stalled one by 60 s.
