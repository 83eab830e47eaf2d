# Bug 7273: a download stalled after a partition had ended

- **Found by** a tester, at d74b435e (`edge-download-is-reset-after-partition`).
- **Symptom.** A download through an edge stalled for 10 s and was reset, in a healthy cluster.
- **Cause.** The idle stream connection had sent a ping during the partition. No timeout covered it, so later calls waited behind TCP's backoff.
- **Fix.** A connection whose ping is unanswered for 10 s closes.
- **Cost.** None.
- **Test.** `TestKeptConnectionClosesIfItsPingIsUnanswered`.
