# Bug 8060: a slow link turns copies into decodes during a conversion to `full`

- **Found by** a tester of the [pacing by idle cores](../design/pacing-by-idle-share.md), at 8e48343f, with the script `test-pacer-slow-link-decodes-unconverted-pairs`.
- **Symptom.** Two of 16 nodes are drained just after `layout set full`, and one has a tenth of the link rate. Within 37 s, the receivers fetch 63 MiB to decode 4.5 MiB that this source would deliver in time.
  8a09fbe5 decodes nothing then, but does when a node joins.
- **Cause.** A pair behind a slow link counted as having symbols if it was to be stored with secondary slivers. The helpers lack those until they have converted the blob, so the repair fell back to a decode.
  The bypass of a slow source in a reshuffle made the same assumption.
- **Fix.** Once any source has delivered a lean pair, a slow one keeps all pairs that can be lean, unless it would miss the deadline or stalls.
  A first version noted that for each source, which misses one that is slow before its first reply.
- **Test.** `TestSlowLinkIsBypassedOnlyWithSymbols`.
- **Cost.** A source converts no former slot, so it keeps its large pairs for the whole handover, even if the helpers finish their conversion. Until the first large pair arrives, others can still be decoded.
- **Result.** The drain decodes nothing. The join decodes 291 KiB instead of 1,590. It ends after 21 s, so the cause is probably the stall timeout, while conversions fill the slow link.
