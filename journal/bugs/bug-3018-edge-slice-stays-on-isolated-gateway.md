# Bug 3018: The edge aborted a download at a gateway that had just been cut off

- **Found by:** The model tester `flow`, with `flow-edge-slice-stays-on-isolated-gateway`.
- **Symptom:** Four of four downloads were aborted after 10.8 s at a slice's start, beside a healthy gateway.
- **Cause:** A gateway needs about 4 s to notice its isolation. Until then it redirects a slow slice to the timeout for streams, and that request had no failover.
- **Fix:** Such a request gets 502 if the gateway is cut off when it fails, and nginx tries another.
- **Tests:** `TestContinuationOnAGatewayThatIsCutOffGets502` and `TestEdgeRepeatsASliceWhoseGatewayIsCutOffAfterItsRedirect` fail without the fix. The script passes.
- **Cost and limits:** That slice still waits for the stream's timeout first, about 11 s in all, where the manual had named 0.8 s for any read.
- **Rejected:** Ending the wait once the gateway notices. It cannot distinguish its isolation from a short outage of the whole cluster, which the slice survives by waiting (bug 3012).
