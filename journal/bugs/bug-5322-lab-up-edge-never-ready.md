# Bug 5322: `gimbal-lab up --edges 1` never became ready

- **Found by** a model tester, on real processes.
- **Symptom.** The edge answered 503 for ever, with or without a disk cache.
- **Cause.** The gateways listened for fills on the loopback address of `--listen`, but reached the controller from the router's address. A controller does not announce such a listener.
- **Fix.** The lab gives them `--fill-listen` on the router's address.
- **Test.** `TestLabServesThroughLinksAndResumesAfterSIGKILL` now has an edge.
