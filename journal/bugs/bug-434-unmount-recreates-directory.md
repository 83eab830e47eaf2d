# Bug 434: a node recreates its data directory after an unmount

- **Found by** the model tester `ledger`, with `ledger-unmount-recreates-data-directory`.
- **Symptom.** With `--data-dir` below the mount point, `umount -l` made the node create the directory on the system disk. After a restart it rebuilt there, and was `active`.
- **Cause.** The check of bug 105 took a missing path for an unchanged one.
- **Fix.** A missing path ends the node, unless the directory that it holds open was deleted.
- **Test.** TestGuardDoesNotRecreateADirectoryThatWasDetached.
- **Cost.** None.
