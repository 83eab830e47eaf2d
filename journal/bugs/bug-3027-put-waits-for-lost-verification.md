# Bug 3027: `put` waited for a verification that had reached no gateway

- **Found by:** The model tester `protocol`, with `protocol-put-waits-for-lost-verification`.
- **Symptom:** A connection was silently lost at `POST /references`. A put of 64 MiB took 531 s, although every probe got `unknown_upload`.
- **Cause:** A regression of bug 4008's fix. Any answer to a probe extended the wait, as it does for an upload whose body has been sent.
- **Fix:** A request without a body extends its wait only once a probe has got 200.
- **Test:** The case "never reached" of `TestDeduplicationWaitsForVerificationOnlyWhileTheGatewayRuns`. In the script, the put now takes 20 s.
- **Cost:** If no probe finds a verification's gateway for 20 s, as when that gateway shuts down, the file is uploaded instead.
