# Bug 7711 (open): a source's restart makes the new owner decode the rest of a handover

- **Found by** a tester, at d74b435e, with the script `lean-source-restart-decodes-handover`.
- **Symptom.** A source restarts in 0.2 s during a handover. Nearly all its pairs are then decoded: 5.2 network bytes per byte, and 92 s instead of 16 s.
- **Cause.** `removeFailedPairs` gives a pair to the repair queue at its first failed call. A refused connection fails the whole queue at once, and nothing returns it to the source.
- **Possible fix.** Retry a transport error with backoff until the source has been down for some time, and take queued repairs back when it returns.
- **Test.** `TestHandoverIsCopiedFromASourceThatRestarts`, an expected failure.
