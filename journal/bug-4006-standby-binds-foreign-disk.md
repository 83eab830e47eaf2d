# Bug 4006: a standby node binds another node's directory of format 1 (open)

- **Found by** the model that fixed [bug 3014](bug-3014-standby-refuses-own-disk.md), as the cost of that fix. It is the remainder of bug 405, and was shown in a test.
- **Symptom.** A standby starts on another node's unbound directory that has no acceptance. It binds the directory instead of exiting, and the owner then refuses it.
- **Cause.** The directory has the same documents and slots as that of a standby which copied those slots in a notice period.
- **Tried.** Refusing both caused bug 3014. Not tried: running without a binding, since the standby would still change the directory.
- **Test.** `TestStandbyDoesNotBindTheUnboundDirectoryOfAnotherNode`, an expected failure.
