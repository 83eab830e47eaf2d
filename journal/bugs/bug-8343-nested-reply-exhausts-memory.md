# Bug 8343: a nested reply could exhaust a node's memory

- **Found by** a review of the parsers, and shown on the decoder, not on the programs.
- **Symptom.** A `CheckReply` of 2 MiB allocated 320 MiB. By calculation, a message of 48 MiB allocates 7.5 GiB, so one lying node could stop the nodes that share a partition with it.
- **Cause.** The decoder limits each array, not their number. `CheckRequest` and `CheckReply` contain arrays of themselves, and an empty element of one byte decodes to 160 bytes.
  The pages of `RevocationsReply` and the branches of `RecordPage` nest too. `MaxPageRecords` was checked only after the decoding.
- **Fix.** Every request to a node and every reply of `wire.Call` has at most 262,144 elements in total, which a scan of the items' heads counts before the decoding. The largest honest message, a
  `RevocationsReply`, has under 100,000. Stored data keeps its limit. A page of another gateway's revocation table is likewise refused by its stated count.
- **Cost.** One scan of each header above 256 KiB.
- **Tests.** `TestCallRefusesAReplyWithTooManyNestedElements`, `TestUnmarshalMessageLimitsTheElementsOfAllArrays`, `TestPageAboveTheSizeOfATableIsRefusedBeforeItIsDecoded`.
