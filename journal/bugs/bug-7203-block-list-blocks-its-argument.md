# Bug 7203: `block --list ID` blocked the ID

- **Found by** a tester, at d74b435e: `use-block-list-blocks-its-argument`.
- **Symptom.** Asking about one ID blocked it, and printed it as if it had been blocked before.
- **Cause.** The command applied its IDs and then listed.
- **Fix.** It refuses IDs together with `--list`. A script that used both needs two commands.
- **Test.** `TestBlockRefusesIDsTogetherWithList`.
