# Bug 5600: a released source kept the whole copies of deleted blobs

- **Found by** the regression script `read-copy-survives-deletion`, in no release.
- **Symptom.** 15 s after its deletion, one of 60 blobs still had an unencoded copy on its former holder. No read could get it.
- **Cause.** With [lasting copies](../design/lasting-copies.md), a source kept its copies for as long as the committee named it. Once it had released its pairs it
  followed no index, so only the sweep removed them, within 10 minutes.
- **Fix.** A source removes its copies when the routing state calls the slot complete, which is when gateways stop asking it.
- **Test.** `TestSourceRemovesItsCopyOnceTheSlotIsComplete`.
