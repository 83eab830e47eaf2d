# Bug 117: extension in handover

- **Found by** the model tester `history`, with `history-extend-in-handover`.
- **Symptom.** 36 of 40 extensions got 503.
- **Cause.** An acknowledgement required a local pair.
- **Fix.** During a handover, the owner acknowledges once a source durably holds the pair and the record.
- **Test.** TestExtensionSucceedsBeforeTheNewOwnerHasCopiedTheBlob.
- **Cost.** New node method 44, which old sources refuse. A silent source delays such a commit by 2 s.
