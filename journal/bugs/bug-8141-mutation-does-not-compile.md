# Bug 8141: the mutation `write-back` did not compile

- **Found by** a tester of the fix of [bug 7922](bug-7922-conflict-with-a-deleted-private-reference.md), which caused it.
- **Symptom.** `simulate --mutation write-back`, a step of CI, exited with 1: "invalid append: argument must be a slice; have untyped nil".
- **Cause.** The patch replaces a call by `nil`, and that call had become the first argument of `append`. `TestEveryMutationApplies` only matches the text.
- **Fix.** The patch replaces the whole expression, so the mutated gateway sends no write-back, as before.
- **Test.** That step of CI.
