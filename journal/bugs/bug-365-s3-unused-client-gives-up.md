# Bug 365: S3 downloads and POST forms failed 1 s into a gateway's restart

- **Found by:** The model tester `slice`, with `slice-s3-gateway-restart-not-retried`.
- **Symptom:** With the only gateway down for 4 s, a running download was aborted after 1.3 s, and a presigned POST got 503 after 0.5 s.
- **Cause:** A Go client takes refused connections for a wrong URL until its first response, and gimbal-s3 creates one per token on demand.
- **Fix:** Its clients for writes and resumed downloads set `Config.RetriesInitialDial`.
- **Test:** `TestUnusedWriteClientRetriesRefusedConnectionsForItsBudget`.
- **Cost and limits:** With a wrong gateway URL, a POST form is refused after 30 s, as other writes are.
