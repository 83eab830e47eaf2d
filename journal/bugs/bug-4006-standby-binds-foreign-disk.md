# Bug 4006: a standby node binds another node's directory of format 1

- **Found by** the model that fixed [bug 3014](bug-3014-standby-refuses-own-disk.md), as the cost of that fix. It is the remainder of bug 405, and was shown in a test.
- **Symptom.** A standby starts on another node's unbound directory that has no acceptance. It binds the directory instead of exiting, and the owner then refuses it.
- **Cause.** The directory has the same documents and slots as that of a standby which copied those slots in a notice period.
- **Tried.** Refusing both caused bug 3014. Not tried: running without a binding, since the standby would still change the directory.
- **Test.** `TestStandbyDoesNotBindTheUnboundDirectoryOfAnotherNode`, an expected failure.
- **Why it stays open,** by reasoning. The standby sees the same files in both cases, and so does the owner afterwards. If the owner accepted its disk after the standby had run on it, it would also accept the standby's own disk,
  whose index lacks writes that the owner has acknowledged. The refusal loses nothing.
- Since [bug 3025](bug-3025-active-node-refuses-own-disk.md), it also applies to a node whose partitions are all synced and empty in the other node's directory.
- **End.** The owner is no longer inferred from the pairs. A store of format 1 without an acceptance is bound only by a node that is started with `--adopt-data-dir` (`TestUnboundStoreIsBoundOnlyByTheNodeThatAdoptsIt`). That also replaces the fixes of bugs 3014 and 3025.
