# Bug 330: `put DIRECTORY` failed on a slow uplink

- **Found by:** The model tester `client`, with `client-put-fails-on-slow-uplink`.
- **Symptom:** With 32 files on 0.5 to 2 Mbit/s, `put` exited with "gateway made no progress for 20s", while the link was busy.
- **Cause:** Only reads of the body counted as progress, and the buffers behind them took over 20 s to drain. Also, 32 connections
  in one short queue can starve one of them for a minute.
- **Fix:** Acknowledged bytes (`TCP_INFO`) count as progress. An upload of `PutFiles` that times out waits until another has finished,
  which lowers the parallelism, and gets a new budget unless that one gave up on the gateways.
- **Tried:** Acknowledged bytes alone passed the script at 1 Mbit/s, but failed at 0.5 Mbit/s, and at 2 Mbit/s with a queue of 200 ms.
  Exempting the wait from the budget made `put` take 180 s instead of 61 s to give up on a paused gateway, as the model tester `consumer` saw.
- **Test:** `TestUploadThatDrainsItsSocketBufferHasNotStalled`, `TestPutFilesOutlastsStallsThatItsOwnUploadsCause`, `TestPutFilesGivesUpOnASilentGateway`.
- **Cost and limits:** Only Linux reports acknowledged bytes; elsewhere only the second part applies.
