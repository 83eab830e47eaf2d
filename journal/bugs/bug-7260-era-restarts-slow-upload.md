# Bug 7260: an upload that outlasted an era started again without end

- **Found by** a tester, at 5ebfcd10 (`core-era-restarts-slow-upload`).
- **Symptom.** With the minimum retention, a blob whose transfer takes 28 s had no answer after 150 s. With the default, each upload that ran at the daily change of era was sent twice.
- **Cause.** A new era ended the write at once, and the nodes discarded its incomplete pairs.
- **Fix.** Pairs have no rank, so the transfer continues until a quorum has stored them. The next attempt takes them as stored, without a verification that could outlast the next era. A verification without content (`X-Verify-Slivers`) still starts again.
- **Cost.** None.
- **Test.** `TestUploadThatOutlastsErasIsSentOnce`.
