# Format 2 activated beside a silent old process

- **Found by:** model tester `operator`.
- **Symptom:** Old gateways then failed all uncached reads.
- **Cause:** A disconnected process counted as stopped.
- **Fix:** An old or unseen process counts as running for the eviction timeout.
- **Test:** `TestSilentOldGatewayDelaysTheFormatForTheEvictionTimeout`.
- **Cost and limits:** A stopped old process delays activation by that timeout. A new leader cannot await a gateway whose writer key has no name.
